package org.wuhollow.client.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.transport.ReaderCredential;

class ReaderSignaturesTest {
  private static final Hash NETWORK_ID = new Hash(1, 2, 3, 4);
  private static final ClientIdentity CLERK = new ClientIdentity("clerk", SigningKey.generate());

  // Fewer than three signatures need no event loop.
  private final ReaderSignatures signatures = new ReaderSignatures(null, NETWORK_ID);

  @Test
  void signsOncePerIdentity() {
    assertThat(loadSignature(CLERK)).isSameAs(loadSignature(CLERK));
  }

  @Test
  void sharesNoSignatureBetweenKeysOrNames() {
    for (ClientIdentity identity :
        List.of(
            CLERK,
            new ClientIdentity("clerk", SigningKey.generate()),
            new ClientIdentity("manager", CLERK.signingKey()))) {
      assertThat(loadSignature(identity))
          .isEqualTo(
              ReaderCredential.sign(NETWORK_ID, identity.name(), identity.signingKey())
                  .signature());
    }
  }

  private ByteString loadSignature(ClientIdentity identity) {
    List<ByteString> loaded = new ArrayList<>();
    signatures.loadSignatures(
        List.of(identity), results -> results.forEach(result -> loaded.add(result.signature())));
    return loaded.getFirst();
  }
}
