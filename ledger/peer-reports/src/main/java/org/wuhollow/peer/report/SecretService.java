package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.EncryptionKeysRequest;
import org.wuhollow.protocol.EncryptionKeysResponse;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.RevealResponse;
import org.wuhollow.protocol.SecretServiceGrpc;

/**
 * Gives the organization's identities the value keys of its secrets, so that no client holds a
 * private encryption key. It must be served behind {@link AccessPolicy}.
 */
public final class SecretService extends SecretServiceGrpc.SecretServiceImplBase
    implements AutoCloseable {
  private static final int MAX_SECRET_COUNT = 4_096;
  private static final int MAX_OPEN_CALLS = 64;

  private final Keyring keyring;
  private final CustomerSecrets customerSecrets;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final Supplier<List<ByteString>> keyLoader;
  private final ExecutorService executor = Threads.createPool("reveal", 1);

  /** Calls of confined identities read blocks, which must not delay the member's own. */
  private final ExecutorService confinedExecutor = Threads.createPool("reveal-confined", 1);

  private final Semaphore confinedPermits = new Semaphore(MAX_OPEN_CALLS);
  private final Semaphore ownPermits = new Semaphore(MAX_OPEN_CALLS);
  private final Semaphore publicPermits = new Semaphore(MAX_OPEN_CALLS);

  /** {@code keyLoader} loads new key files, and returns the public keys of all loaded keys. */
  public SecretService(
      Keyring keyring,
      CustomerSecrets customerSecrets,
      Supplier<NetworkConfiguration> configurationSupplier,
      Supplier<List<ByteString>> keyLoader) {
    this.keyring = keyring;
    this.customerSecrets = customerSecrets;
    this.configurationSupplier = configurationSupplier;
    this.keyLoader = keyLoader;
  }

  @Override
  public void revealSecrets(RevealRequest request, StreamObserver<RevealResponse> responses) {
    Optional<Confinement> confinement = AccessPolicy.findCurrentConfinement();
    startCall(
        confinement.isPresent() ? confinedExecutor : executor,
        confinement.isPresent() ? confinedPermits : ownPermits,
        responses,
        () -> openSecrets(request, confinement));
  }

  @Override
  public void listEncryptionKeys(
      EncryptionKeysRequest request, StreamObserver<EncryptionKeysResponse> responses) {
    startCall(
        executor,
        publicPermits,
        responses,
        () -> EncryptionKeysResponse.newBuilder().addAllPublicKeys(keyLoader.get()).build());
  }

  @Override
  public void close() {
    executor.close();
    confinedExecutor.close();
  }

  private RevealResponse openSecrets(RevealRequest request, Optional<Confinement> confinement) {
    if (request.getSecretsCount() > MAX_SECRET_COUNT) {
      throw createError(
          Status.INVALID_ARGUMENT,
          "the request has "
              + request.getSecretsCount()
              + " secrets; the limit is "
              + MAX_SECRET_COUNT);
    }
    NetworkConfiguration configuration = configurationSupplier.get();
    if (configuration.getNumber() < request.getMinConfigurationNumber()) {
      throw createError(
          Status.UNAVAILABLE,
          "the peer lacks configuration " + request.getMinConfigurationNumber());
    }
    RevealResponse.Builder response = RevealResponse.newBuilder();
    BitSet permitted =
        confinement
            .map(present -> customerSecrets.selectSecrets(configuration, present, request))
            .orElse(null);
    Set<Integer> optionalIndexes = new HashSet<>(request.getOptionalIndexesList());
    for (int index = 0; index < request.getSecretsCount(); index++) {
      Optional<Opening> opening = Optional.empty();
      try {
        if (permitted == null || permitted.get(index)) {
          opening = keyring.openValue(configuration, SecretValue.decode(request.getSecrets(index)));
        }
      } catch (MissingKeyException e) {
        if (!optionalIndexes.contains(index)) {
          throw e;
        }
        response.setHasMissingKey(true);
      }
      response.addValueKeys(opening.map(Opening::valueKey).orElse(ByteString.EMPTY));
    }
    return response.build();
  }

  private static <T> void startCall(
      ExecutorService executor,
      Semaphore permits,
      StreamObserver<T> responses,
      Supplier<T> handler) {
    if (!permits.tryAcquire()) {
      responses.onError(
          createError(Status.RESOURCE_EXHAUSTED, MAX_OPEN_CALLS + " requests are pending"));
      return;
    }
    try {
      executor.execute(
          () -> {
            try {
              runCall(responses, handler);
            } finally {
              permits.release();
            }
          });
    } catch (RejectedExecutionException e) {
      responses.onError(createError(Status.UNAVAILABLE, "the peer is stopping"));
    }
  }

  private static <T> void runCall(StreamObserver<T> responses, Supplier<T> handler) {
    try {
      responses.onNext(handler.get());
      responses.onCompleted();
    } catch (StatusRuntimeException e) {
      responses.onError(e);
    } catch (MalformedDataException e) {
      responses.onError(createError(Status.INVALID_ARGUMENT, e.getMessage()));
    } catch (MissingKeyException e) {
      responses.onError(createError(Status.UNAVAILABLE, e.getMessage()));
    }
  }

  private static StatusRuntimeException createError(Status status, @Nullable String message) {
    return status.withDescription(message).asRuntimeException();
  }
}
