package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;
import static org.wuhollow.client.FakeNetwork.createQuery;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.crypto.Signer;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.ValidityFlag;

/** An identity's key is in a device that fails, while another identity shares the client. */
class SignerFaultTest extends SimulatedClientTest {
  private final FakeDevice device = new FakeDevice();
  private final ClientIdentity identity = new ClientIdentity("teller", new SigningKey(device));

  /** Holds the key that the fake peers expect of every identity. */
  private static final class FakeDevice implements Signer {
    private final SigningKey key = FakeNetwork.IDENTITY.signingKey();
    boolean isAvailable = true;
    RuntimeException failure = new SignerException("the device is removed");

    @Override
    public VerifyingKey getVerifyingKey() {
      return key.getVerifyingKey();
    }

    @Override
    public byte[] signMessage(byte[] message) {
      if (!isAvailable) {
        throw failure;
      }
      byte[] encoded = key.toPkcs8();
      byte[] seed =
          Arrays.copyOfRange(encoded, encoded.length - SigningKey.SEED_BYTES, encoded.length);
      byte[] signature = new byte[VerifyingKey.SIGNATURE_BYTES];
      Ed25519.sign(seed, 0, message, 0, message.length, signature, 0);
      return signature;
    }
  }

  /** A large round is signed on workers, and after the first one with a delegation. */
  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void refusesOnlyTheOperationsOfTheFailedDevice(int count) {
    runExpecting(Outcome.Committed.class, createOperation("first"));
    device.isAvailable = false;
    List<CompletableFuture<Completion>> failing = new ArrayList<>();
    List<CompletableFuture<Completion>> others = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      failing.add(network.submit(client, createOperation("a" + index)));
      others.add(network.submit(client, createIncrement("b" + index)));
    }

    assertAllCommitted(others.stream().map(loop::await).toList(), 100);
    assertThat(failing.stream().map(future -> loop.await(future).outcome()))
        .containsOnly(
            new Outcome.Refused(ErrorCode.UNAVAILABLE, "not settled: the device is removed", 0));
    device.isAvailable = true;
    runExpecting(Outcome.Committed.class, createOperation("a0"));
    assertThat(ledger.getCounter("a0").value()).isEqualTo(1);
  }

  @Test
  void anyExceptionOfASignerRefusesOnlyItsOperations() {
    device.failure = new IllegalStateException("the device is removed");
    refusesOnlyTheOperationsOfTheFailedDevice(10);
  }

  @Test
  void failsOnlyTheReadsOfTheFailedDevice() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    Query query = Query.of(identity, "counter", "get", Map.of("key", "a"));
    device.isAvailable = false;
    CompletableFuture<QueryResult> failing = client.evaluate(query);
    CompletableFuture<QueryResult> other = client.evaluate(createQuery("a"));

    assertThat(awaitFailure(failing)).hasMessage("the device is removed");
    assertThat(loop.await(other).getText()).isEqualTo("1");
    assertThat(awaitFailure(client.simulate(createOperation("a"))))
        .hasMessage("the device is removed");
    device.isAvailable = true;
    assertThat(loop.await(client.evaluate(query)).getText()).isEqualTo("1");
  }

  @Test
  void cancelsOnceTheDeviceIsBack() {
    network.getOrderers().forEach(FakeOrderer::kill);
    loop.schedule(500, () -> device.isAvailable = false);
    var unresolved =
        runExpecting(
            Outcome.Unresolved.class, createOperation("a").withTimeout(Duration.ofSeconds(2)));

    device.isAvailable = true;
    loop.advanceTime(3_000);
    network.getOrderers().forEach(FakeOrderer::restart);
    loop.advanceTime(5_000);

    assertThat(
            loop.await(client.getStatus(unresolved.transactionId(), unresolved.expiryHeight()))
                .getFlag())
        .isEqualTo(ValidityFlag.CANCELLED);
  }

  private Operation createOperation(String key) {
    return Operation.of(identity, "counter", "increment", Map.of("key", key, "guard", "2"));
  }
}
