package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.wuhollow.client.FakeNetwork.createIncrement;
import static org.wuhollow.client.FakeNetwork.createQuery;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** What one own peer does not know is no answer while another knows it. */
class LaggingPeerTest extends SimulatedClientTest {
  @Test
  void asksTheOtherPeersForAnUnknownStatus() {
    Hash id = runExpecting(Outcome.Committed.class, createIncrement("a")).transactionId();
    network.getPeer(11).lacksOldBlocks = true;

    for (int count = 0; count < 4; count++) {
      assertThat(loop.await(client.getStatus(id, 0)).getState())
          .isEqualTo(TransactionStatus.State.DECIDED);
    }
    network.getPeer(12).isPaused = true;
    assertThat(loop.await(client.getStatus(id, 0)).getState())
        .isEqualTo(TransactionStatus.State.UNKNOWN);
  }

  @Test
  void tooLowExpiryHeightExpiresNoTransactionThatCanStillCommit() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    ledger.setStalled(true);
    var unresolved =
        runExpecting(
            Outcome.Unresolved.class, createIncrement("b").withTimeout(Duration.ofSeconds(1)));
    String handle = unresolved.createHandle().toString();

    assertThat(loop.await(client.getStatus(unresolved.transactionId(), 1)).getState())
        .isEqualTo(TransactionStatus.State.UNKNOWN);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TransactionHandle.parse(handle.replaceFirst("-[0-9]+-", "-1-")));
    assertThat(loop.await(client.getStatus(TransactionHandle.parse(handle))).getState())
        .isEqualTo(TransactionStatus.State.PENDING);

    ledger.setStalled(false);
    loop.advanceTime(1_000);
    assertThat(loop.await(client.getStatus(TransactionHandle.parse(handle))).getFlag())
        .isEqualTo(ValidityFlag.VALID);
  }

  @Test
  void wrongExpiryHeightHidesNoVerdict() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    Hash id = runExpecting(Outcome.Committed.class, createIncrement("b")).transactionId();

    assertThat(loop.await(client.getStatus(id, 1)).getState())
        .isEqualTo(TransactionStatus.State.DECIDED);
    var neverOrdered = TransactionHandle.fromSubmission(new Hash(1, 2, 3, 4), 1);
    assertThat(loop.await(client.getStatus(neverOrdered)).getState())
        .isEqualTo(TransactionStatus.State.EXPIRED);

    network.getPeer(11).lacksOldBlocks = true;
    network.getPeer(12).lacksOldBlocks = true;
    assertThat(loop.await(client.getStatus(id, 1)).getState())
        .isEqualTo(TransactionStatus.State.UNKNOWN);
  }

  @Test
  void leavesACutOffPeerWhoseResultsOthersRefuse() {
    network.getPeer(11).maxHeight = 0;
    network.getPeer(11).hasInitialState = true;
    network.run(network.openClient(2), createIncrement("a"));

    assertAllCommitted(List.of(network.run(client, createIncrement("a", "guard", "2"))), 1_000);
  }

  @Test
  void findsTheEnrollmentThatOnlyAnotherPeerHas() {
    network.run(network.openClient(2), createIncrement("a"));
    network.getPeer(11).maxHeight = 0;
    network.getPeer(11).enrollmentHeight = 1;

    runExpecting(Outcome.Committed.class, createIncrement("b"));
    for (int seed = 0; seed < 8; seed++) {
      LedgerClient coldClient = network.openClient(TestConfigurations.GENESIS, 1, seed);
      assertThat(loop.await(coldClient.evaluate(createQuery("a"))).getText()).isEqualTo("1");
    }
  }

  @Test
  void findsTheRevocationAndTheRecordThatOnlyAnotherPeerHas() {
    String reference = TokenRevocations.formatReference("1");
    network.run(client, createIncrement("a"));
    loop.await(client.cancel(FakeNetwork.IDENTITY, reference));
    network.peers.put(
        11,
        new FakePeer(loop, ledger, 11) {
          @Override
          void sendResponse(SessionResponse.Builder response, Session session) {
            if (response.hasQuery()) {
              QueryOutcome.Builder outcome = response.getQueryBuilder().getOutcomesBuilder(0);
              boolean isLookUp = outcome.hasFailure();
              outcome.clear();
              if (!isLookUp) {
                outcome.getFailureBuilder().setCode(Failure.Code.REJECTED);
              }
            }
            super.sendResponse(response, session);
          }
        });
    network.getPeer(11).maxHeight = 0;

    // The fake peer answers any query with the counter that its first argument names.
    Query query = Query.of(FakeNetwork.IDENTITY, "identity", "get_identity", Map.of("name", "a"));
    for (int seed = 0; seed < 8; seed++) {
      LedgerClient first = network.openClient(TestConfigurations.GENESIS, 1, seed);
      assertThat(loop.await(first.findOutcome(FakeNetwork.IDENTITY, reference))).isPresent();
      LedgerClient second = network.openClient(TestConfigurations.GENESIS, 1, seed);
      assertThat(loop.await(second.evaluate(query)).getText()).isEqualTo("1");
    }
  }

  @Test
  void tokenStatusIsValidUntilTheEndOfItsPeersLease() {
    loop.await(client.connect());
    network.getPeer(11).readLeaseMs = 700;
    network.getPeer(12).kill();
    long startTimeMs = loop.getTimeMs();

    TokenStatus status = loop.await(client.findTokenStatus(FakeNetwork.IDENTITY, "id"));

    assertThat(status.isRevoked()).isFalse();
    assertThat(status.validity().orElseThrow().toMillis())
        .isBetween(700L, loop.getTimeMs() - startTimeMs + 699);
  }

  /** A peer refuses reads 5 s after it has missed a block, which SynchronizerTest checks. */
  @Test
  void revokedIdentityReadsNothingAtACutOffPeer() {
    network.run(client, createIncrement("a"));
    network.getPeer(11).maxHeight = ledger.height;
    network.run(network.openClient(2), createIncrement("b"));
    network.getPeer(12).enrollmentHeight = Long.MAX_VALUE;
    network.getPeer(11).hasReadLease = false;

    for (int seed = 0; seed < 8; seed++) {
      LedgerClient coldClient = network.openClient(TestConfigurations.GENESIS, 1, seed);
      assertThat(awaitFailure(coldClient.evaluate(createQuery("a"))).getCode())
          .isEqualTo(ErrorCode.UNAUTHORIZED);
    }
  }

  /** A lagging peer would show, and then endorse, a request that a repeat has replaced. */
  @Test
  void readsAnApprovalRequestAtTheHighestOwnPeersHeight() {
    network.changeConfiguration(
        next -> {
          next.getOrganizationsBuilderList()
              .forEach(member -> member.addEncryptionKeys(EncryptionKey.generate().getPublicKey()));
          ConfigurationDefaults.upgradeIdentityContract(next);
        });
    network.run(client, createIncrement("a"));
    network.getPeer(11).maxHeight = ledger.height;
    network.run(network.openClient(2), createIncrement("a"));
    Query query = Query.of(FakeNetwork.IDENTITY, "identity", "get_approval", Map.of("id", "a"));

    for (int seed = 0; seed < 8; seed++) {
      LedgerClient coldClient = network.openClient(ledger.configuration, 1, seed);
      assertThat(loop.await(coldClient.evaluate(query)).height()).isEqualTo(ledger.height);
    }
  }

  @Test
  void repeatsACallThatAPeerRefusedUnderAnEarlierConfiguration() {
    network.changeConfiguration(_ -> {});
    network.peers.put(
        11,
        new FakePeer(loop, ledger, 11) {
          @Override
          void sendResponse(SessionResponse.Builder response, Session session) {
            super.sendResponse(response.setConfigurationNumber(0), session);
          }
        });
    network.getPeer(11).scriptedFailures.add(Failure.Code.INVALID_REQUEST);

    assertAllCommitted(
        List.of(network.run(network.openClient(ledger.configuration, 1, 1), createIncrement("a"))),
        1_000);
  }

  @Test
  void repeatGetsItsReturnValueFromThePeerThatHasTheBlock() {
    Operation operation = createIncrement("a").withReference("r");
    Outcome.Committed first = runExpecting(Outcome.Committed.class, operation);
    var expected =
        new Outcome.AlreadyCommitted(first.transactionId(), 1, 0, first.returnValue(), 0);
    network.getPeer(11).lacksOldBlocks = true;

    for (int count = 0; count < 2; count++) {
      assertThat(network.run(client, operation).outcome()).isEqualTo(expected);
      assertThat(loop.await(client.findOutcome(FakeNetwork.IDENTITY, "r"))).contains(expected);
    }
    network.getPeer(12).kill();
    runExpecting(Outcome.AlreadyCommitted.class, operation);
    assertThat(loop.await(client.findOutcome(FakeNetwork.IDENTITY, "r"))).isPresent();
  }

  @Test
  void anotherOrganizationCannotMakeAContractUnknown() {
    network.getPeers(1).forEach(FakePeer::kill);

    runExpecting(
        Outcome.Refused.class, Operation.of(FakeNetwork.IDENTITY, "second", "increment", Map.of()));
  }

  @Test
  void reportsAnIdentityThatNoPeerKnows() {
    network.getPeers(1).forEach(peer -> peer.enrollmentHeight = 99);

    assertThat(runExpecting(Outcome.Failed.class, createIncrement("a")).code())
        .isEqualTo(ErrorCode.UNAUTHORIZED);
    assertThat(awaitFailure(client.evaluate(createQuery("a"))).getCode())
        .isEqualTo(ErrorCode.UNAUTHORIZED);
  }

  @Test
  void heightOfAnUpdateRaisesTheClientsHeight() {
    long height =
        loop.await(
            client.submitConfigurationUpdate(
                TestConfigurations.signUpdate(ledger.configuration, _ -> {})));

    assertThat(client.getHeight()).isEqualTo(height);
  }
}
