package org.wuhollow.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.protocol.ArgumentOpening;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

class SecretArgumentTest extends SimulatedClientTest {
  private static final String AMOUNT = "7319.46";
  private static final Operation PAYMENT = createIncrement("a", "guard", "2", "amount", AMOUNT);

  private final List<SessionRequest> ownRequests = new ArrayList<>();
  private final List<SessionRequest> foreignRequests = new ArrayList<>();

  @BeforeEach
  void addPublicParameter() {
    network.changeConfiguration(
        next ->
            next.getContractsBuilder(1)
                .setVersion(2)
                .getFunctionsBuilder(0)
                .addParameterNames("amount"));
    loop.await(client.refreshConfiguration());
    for (int id = 1; id <= TestConfigurations.ORGANIZATION_COUNT; id++) {
      for (FakePeer peer : network.getPeers(id)) {
        peer.requestObserver = (id == 1 ? ownRequests : foreignRequests)::add;
      }
    }
  }

  @Test
  void staleClientSendsTheTextOnlyToOwnPeersAndUsesANewKeyForEachAttempt() {
    makeParameterSecret();
    ledger.scriptedFlags.add(ValidityFlag.READ_CONFLICT);

    assertThat(runExpecting(Outcome.Committed.class, PAYMENT).orderedAttemptCount()).isEqualTo(2);

    assertThat(listOpenings(ownRequests))
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allMatch(opening -> opening.getText().toStringUtf8().equals(AMOUNT));
    assertThat(listOpenings(foreignRequests)).isEmpty();
    assertOthersGotNoAmount();
    assertNoAmountIsOrdered();
  }

  @Test
  void operationThatIsExecutingAtTheActivationBecomesSecret() {
    network.getPeers(1).forEach(peer -> peer.latencyMs = 50);
    loop.schedule(20, this::makeParameterSecret);

    runExpecting(Outcome.Committed.class, PAYMENT);

    assertOthersGotNoAmount();
    assertNoAmountIsOrdered();
  }

  @Test
  void operationThatIsEndorsedAtTheActivationIsNotOrderedAsText() {
    network.getPeers(2).forEach(peer -> peer.rootDelayMs = 150);
    loop.schedule(
        60,
        () -> {
          makeParameterSecret();
          var _ = client.refreshConfiguration();
        });

    assertThat(runExpecting(Outcome.Committed.class, PAYMENT).orderedAttemptCount()).isEqualTo(1);

    assertThat(foreignRequests).anyMatch(request -> hasAmount(request.toByteString()));
    assertNoAmountIsOrdered();
  }

  @Test
  void operationThatIsBeingOrderedAtTheActivationLeavesNoText() {
    ledger.setStalled(true);
    loop.schedule(
        200,
        () -> {
          makeParameterSecret();
          var _ = client.refreshConfiguration();
        });
    loop.schedule(3_000, () -> ledger.setStalled(false));

    runExpecting(Outcome.Committed.class, PAYMENT);

    assertNoAmountIsOrdered();
    assertThat(ledger.getCounter("a").value()).isEqualTo(1);
    assertThat(listReceivedBundles()).filteredOn(SecretArgumentTest::hasAmount).hasSize(1);
  }

  @Test
  void clientThatMissedTheActivationOrdersNoText() {
    ledger.setStalled(true);
    loop.schedule(200, this::makeParameterSecret);
    loop.schedule(3_000, () -> ledger.setStalled(false));

    runExpecting(Outcome.Committed.class, PAYMENT);

    assertNoAmountIsOrdered();
  }

  @Test
  void commitBeforeTheActivationIsNotRepeatedBecauseOfALaggingPeer() {
    network.getPeers(1).forEach(peer -> peer.maxHeight = ledger.height);
    loop.schedule(
        500,
        () -> {
          makeParameterSecret();
          var _ = client.refreshConfiguration();
        });
    loop.schedule(
        4_000, () -> network.getPeers(1).forEach(peer -> peer.maxHeight = Long.MAX_VALUE));

    assertThat(runExpecting(Outcome.Committed.class, PAYMENT).orderedAttemptCount()).isEqualTo(1);

    assertThat(ledger.getCounter("a").value()).isEqualTo(1);
  }

  @Test
  void transactionFromBeforeAKeyRotationIsCancelledAndNotSentAgain() {
    makeParameterSecret();
    loop.await(client.refreshConfiguration());
    ledger.setStalled(true);
    loop.schedule(
        200,
        () -> {
          network.changeConfiguration(
              next ->
                  next.getOrganizationsBuilder(1)
                      .addEncryptionKeys(EncryptionKey.generate().getPublicKey()));
          var _ = client.refreshConfiguration();
        });
    List<ByteString> earlierBundles = new ArrayList<>();
    loop.schedule(199, () -> earlierBundles.addAll(listReceivedBundles()));
    loop.schedule(3_000, () -> ledger.setStalled(false));

    assertThat(runExpecting(Outcome.Committed.class, PAYMENT).orderedAttemptCount()).isEqualTo(2);

    assertThat(listReceivedBundles()).containsOnlyOnce(earlierBundles.getFirst());
    assertThat(ledger.verdicts.values())
        .extracting(TransactionStatus::getFlag)
        .containsExactlyInAnyOrder(ValidityFlag.CANCELLED, ValidityFlag.VALID);
  }

  @Test
  void clientThatMissedAKeyRotationCancelsItsTransactionWithoutOrderingIt() {
    makeParameterSecret();
    loop.await(client.refreshConfiguration());
    ledger.setStalled(true);
    loop.schedule(
        200,
        () ->
            network.changeConfiguration(
                next ->
                    next.getOrganizationsBuilder(1)
                        .addEncryptionKeys(EncryptionKey.generate().getPublicKey())));
    List<ByteString> earlierBundles = new ArrayList<>();
    loop.schedule(199, () -> earlierBundles.addAll(listReceivedBundles()));
    loop.schedule(3_000, () -> ledger.setStalled(false));

    assertThat(runExpecting(Outcome.Committed.class, PAYMENT).orderedAttemptCount()).isEqualTo(2);

    assertThat(ledger.orderedBundles)
        .map(Bundle::encode)
        .isNotEmpty()
        .doesNotContain(earlierBundles.getFirst());
    assertThat(ledger.verdicts.values())
        .extracting(TransactionStatus::getFlag)
        .containsExactlyInAnyOrder(ValidityFlag.CANCELLED, ValidityFlag.VALID);
  }

  @Test
  void cancellationHoldsNoText() {
    makeParameterSecret();
    ledger.setStalled(true);
    loop.schedule(2_000, () -> ledger.setStalled(false));

    network.run(client, PAYMENT.withTimeout(Duration.ofSeconds(1)));

    assertThat(ledger.orderedBundles)
        .flatMap(Bundle::entries)
        .anyMatch(
            entry ->
                entry instanceof BundleEntry.Transaction transaction
                    && transaction.isCancellation());
    assertNoAmountIsOrdered();
  }

  @Test
  void simulationHasOpenings() {
    makeParameterSecret();
    loop.await(client.refreshConfiguration());

    loop.await(client.simulate(PAYMENT));

    assertThat(listOpenings(ownRequests)).hasSize(1);
  }

  @Test
  void unavailableFundsEndTheCallAtOnceAndLeaveItsReferenceFree() {
    network.getPeer(21).scriptedFailures.add(Failure.Code.FUNDS_UNAVAILABLE);
    network.getPeer(22).kill();
    Operation operation = PAYMENT.withReference("payment");

    assertThat(runExpecting(Outcome.Refused.class, operation).code())
        .isEqualTo(ErrorCode.FUNDS_UNAVAILABLE);

    assertThat(ledger.orderedBundles).isEmpty();
    runExpecting(Outcome.Committed.class, operation);
  }

  @Test
  void unavailableFundsAtALaggingPeerOrAWitnessAreRetried() {
    runExpecting(Outcome.Committed.class, createIncrement("b"));
    for (FakePeer peer : network.getPeers(2)) {
      peer.maxHeight = ledger.height - 1;
      // It gets the block with the credit only when a request waits for that.
      peer.requestObserver =
          request -> {
            peer.scriptedFailures.clear();
            if (request.getMinHeight() > peer.maxHeight) {
              peer.maxHeight = Long.MAX_VALUE;
            } else if (peer.maxHeight < ledger.height) {
              peer.scriptedFailures.add(Failure.Code.FUNDS_UNAVAILABLE);
            }
          };
    }
    for (int id = 3; id <= TestConfigurations.ORGANIZATION_COUNT; id++) {
      network
          .getPeers(id)
          .forEach(peer -> peer.scriptedFailures.add(Failure.Code.FUNDS_UNAVAILABLE));
    }

    runExpecting(Outcome.Committed.class, PAYMENT);
  }

  @Test
  void textOfAnOperationHasNoValues() {
    assertThat(PAYMENT.toString()).contains("amount").doesNotContain(AMOUNT);
  }

  private void makeParameterSecret() {
    network.changeConfiguration(
        next -> {
          next.getOrganizationsBuilderList()
              .forEach(member -> member.addEncryptionKeys(EncryptionKey.generate().getPublicKey()));
          next.getContractsBuilder(1).setVersion(3).getFunctionsBuilder(0).addSecretParameters(4);
        });
  }

  private void assertOthersGotNoAmount() {
    assertThat(foreignRequests)
        .isNotEmpty()
        .noneMatch(request -> hasAmount(request.toByteString()));
  }

  private void assertNoAmountIsOrdered() {
    assertThat(ledger.orderedBundles).isNotEmpty().noneMatch(bundle -> hasAmount(bundle.encode()));
  }

  private List<ByteString> listReceivedBundles() {
    return network.getOrderers().stream()
        .flatMap(orderer -> orderer.receivedBundles.stream())
        .map(bytes -> Bundle.decode(bytes).encode())
        .toList();
  }

  private static boolean hasAmount(ByteString bytes) {
    return bytes.toString(ISO_8859_1).contains(AMOUNT);
  }

  private static List<ArgumentOpening> listOpenings(List<SessionRequest> requests) {
    return requests.stream()
        .flatMap(request -> request.getEndorse().getProposalsList().stream())
        .flatMap(proposal -> proposal.getOpeningsList().stream())
        .toList();
  }
}
