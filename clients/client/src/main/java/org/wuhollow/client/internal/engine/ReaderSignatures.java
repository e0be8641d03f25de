package org.wuhollow.client.internal.engine;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.ParallelMapper;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.transport.ReaderCredential;

/** Signs each identity's reader credential once. Used on the event loop only. */
final class ReaderSignatures {
  private static final int MAX_IDENTITY_COUNT = 16_384;
  private static final int MIN_SIGNATURES_FOR_WORKERS = 3;

  /** Includes the key, so that a caller that only knows the name gets no other's credential. */
  private record Reader(String name, VerifyingKey key) {
    Reader(ClientIdentity identity) {
      this(identity.name(), identity.signingKey().getVerifyingKey());
    }
  }

  /** {@code signature} is empty if there is a {@code failure}. */
  record Result(ByteString signature, @Nullable SignerException failure) {}

  private final EventLoop loop;
  private final Hash networkId;
  // Least recently used first.
  private final SequencedMap<Reader, ByteString> signatures = new LinkedHashMap<>(16, 0.75f, true);

  ReaderSignatures(EventLoop loop, Hash networkId) {
    this.loop = loop;
    this.networkId = networkId;
  }

  /** Passes one result per identity to {@code consumer}, on the event loop. */
  void loadSignatures(List<ClientIdentity> identities, Consumer<List<Result>> consumer) {
    @Nullable ByteString[] cached = new ByteString[identities.size()];
    int missCount = 0;
    for (int index = 0; index < cached.length; index++) {
      cached[index] = signatures.get(new Reader(identities.get(index)));
      missCount += cached[index] == null ? 1 : 0;
    }
    ParallelMapper.mapIndexes(
        loop,
        cached.length,
        missCount >= MIN_SIGNATURES_FOR_WORKERS,
        index -> {
          ByteString signature = cached[index];
          return signature != null
              ? new Result(signature, null)
              : signCredential(identities.get(index));
        },
        loaded -> {
          for (int index = 0; index < cached.length; index++) {
            if (cached[index] == null && loaded.get(index).failure() == null) {
              cacheSignature(identities.get(index), loaded.get(index).signature());
            }
          }
          consumer.accept(loaded);
        });
  }

  private Result signCredential(ClientIdentity identity) {
    try {
      return new Result(
          ReaderCredential.sign(networkId, identity.name(), identity.signingKey()).signature(),
          null);
    } catch (SignerException e) {
      return new Result(ByteString.EMPTY, e);
    }
  }

  private void cacheSignature(ClientIdentity identity, ByteString signature) {
    signatures.put(new Reader(identity), signature);
    if (signatures.size() > MAX_IDENTITY_COUNT) {
      signatures.pollFirstEntry();
    }
  }
}
