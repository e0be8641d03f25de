package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.secret.ReaderKey;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.peer.fixture.PaymentChain;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.RevealResponse;

/** Member 1 has rotated its encryption key, and its peer lacks the first one. */
class SecretServiceTest {
  private static final ByteString VALUE_KEY =
      ByteString.copyFrom(new byte[Opening.VALUE_KEY_BYTES]);

  private final PaymentChain payments = new PaymentChain();
  private final EncryptionKey secondKey = payments.rotateKey(1);
  private final NetworkConfiguration configuration = payments.getChain().getConfiguration();
  private final RevealRequest.Builder request =
      RevealRequest.newBuilder().addSecrets(sealAmount(0)).addSecrets(sealAmount(1));

  @Test
  void missingKeyOfAnOptionalSecretLeavesTheOthers() {
    RevealResponse response = revealSecrets(request.addOptionalIndexes(0));

    assertThat(response.getValueKeysList()).containsExactly(ByteString.EMPTY, VALUE_KEY);
    assertThat(response.getHasMissingKey()).isTrue();
  }

  @Test
  void missingKeyOfAnyOtherSecretFailsTheRequest() {
    assertThatThrownBy(() -> revealSecrets(request.addOptionalIndexes(1)))
        .hasMessageContaining("UNAVAILABLE: the private encryption key 0 of member1 is missing");
  }

  private ByteString sealAmount(int keyNumber) {
    var header = new SecretHeader(2, List.of(new ReaderKey(1, keyNumber), new ReaderKey(2, 0)), 1);
    return payments
        .createKeyring(2)
        .sealValue(configuration, header, Opening.ofAmount(VALUE_KEY, 5, 2))
        .encode();
  }

  private RevealResponse revealSecrets(RevealRequest.Builder builder) {
    var response = new CompletableFuture<RevealResponse>();
    try (var service =
        new SecretService(
            new Keyring(1, List.of(secondKey)),
            new CustomerSecrets(_ -> Optional.empty()),
            () -> configuration,
            List::of)) {
      service.revealSecrets(
          builder.build(),
          new StreamObserver<>() {
            @Override
            public void onNext(RevealResponse value) {
              response.complete(value);
            }

            @Override
            public void onError(Throwable error) {
              response.completeExceptionally(error);
            }

            @Override
            public void onCompleted() {}
          });
      return response.join();
    }
  }
}
