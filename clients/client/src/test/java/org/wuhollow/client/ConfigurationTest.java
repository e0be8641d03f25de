package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;

class ConfigurationTest extends SimulatedClientTest {
  @Test
  void followsUpdatesToFindNewContract() {
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(70));
    network.changeConfiguration(
        next -> next.addContracts(next.getContracts(1).toBuilder().setId(2).setName("second")));
    runExpecting(
        Outcome.Committed.class,
        Operation.of(FakeNetwork.IDENTITY, "second", "increment", Map.of("key", "a")));
    assertThat(client.getConfiguration().getNumber()).isEqualTo(2);
  }

  @Test
  void refusesUnapprovedUpdate() {
    SignedConfigurationUpdate update = TestConfigurations.signUpdate(ledger.configuration, _ -> {});
    ledger.updates.add(update.toBuilder().clearApprovals().build().toByteString());
    assertThat(awaitFailure(client.refreshConfiguration()).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(client.getConfiguration().getNumber()).isZero();
  }

  @Test
  void reportsAnUpdateThatNeedsALaterRelease() {
    ledger.updates.add(
        TestConfigurations.signUpdate(ledger.configuration, next -> next.setRulesVersion(1000))
            .toByteString());
    assertThat(awaitFailure(client.refreshConfiguration()))
        .hasMessageContainingAll("client is too old", "is 1000");
  }

  @Test
  void adoptsAnUpdateFromAnotherOrganizationOnlyWithItsFinalHeader() {
    NetworkConfiguration genesis = ledger.configuration;
    SignedConfigurationUpdate update = TestConfigurations.signUpdate(genesis, _ -> {});
    SignedConfigurationUpdate otherUpdate =
        TestConfigurations.signUpdate(
            genesis, next -> next.getLimitsBuilder().setBlockTimeoutMs(70));
    ledger.applyUpdate(update);
    SignedHeader finalHeader = ledger.updateHeaders.removeFirst();
    network.getPeers(1).forEach(FakePeer::kill);

    assertRefreshFails();
    for (SignedHeader header :
        List.of(
            TestConfigurations.signHeader(
                genesis, BlockHeader.Kind.CONFIGURATION, update, genesis.getHeaderQuorum() - 1),
            TestConfigurations.signHeader(
                genesis, BlockHeader.Kind.CONFIGURATION, otherUpdate, genesis.getHeaderQuorum()),
            TestConfigurations.signHeader(
                genesis, BlockHeader.Kind.BATCHES, update, genesis.getHeaderQuorum()))) {
      ledger.updateHeaders.addFirst(header);
      assertRefreshFails();
    }
    ledger.updateHeaders.addFirst(finalHeader);
    assertThat(loop.await(client.refreshConfiguration()).getNumber()).isEqualTo(1);
  }

  private void assertRefreshFails() {
    assertThat(awaitFailure(client.refreshConfiguration()).getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(client.getConfiguration().getNumber()).isZero();
  }

  @Test
  void findsOwnPeerAfterAllOfTheGenesisWereReplaced() {
    network.changeConfiguration(
        next ->
            next.removePeers(0)
                .removePeers(0)
                .addPeers(TestConfigurations.createNode(105, 1))
                .setNextNodeId(106));
    network.getPeers(1).forEach(FakePeer::kill);
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    assertThat(network.getPeer(105).proposalCount).isEqualTo(1);
  }

  @Test
  void servesOrganizationThatJoinedLater() {
    network.changeConfiguration(
        next ->
            next.addOrganizations(TestConfigurations.createOrganization(7))
                .setNextOrganizationId(8)
                .addPeers(TestConfigurations.createNode(105, 7))
                .setNextNodeId(106));
    LedgerClient joinedClient = network.openClient(7);
    loop.await(joinedClient.refreshConfiguration());
    assertThat(joinedClient.getOrganizationId()).isEqualTo(7);
    assertThat(network.run(joinedClient, createIncrement("a")).outcome())
        .isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void submitsUpdateThroughNextOrdererAndReportsRefusal() {
    SignedConfigurationUpdate update =
        TestConfigurations.signUpdate(
            ledger.configuration, next -> next.getLimitsBuilder().setBlockTimeoutMs(70));
    network.refuseUpdatesAt(101);
    assertThat(loop.await(client.submitConfigurationUpdate(update))).isEqualTo(1);
    assertThat(loop.await(client.refreshConfiguration()).getNumber()).isEqualTo(1);
    LedgerException error = awaitFailure(client.submitConfigurationUpdate(update));
    assertThat(error.getCode()).isEqualTo(ErrorCode.REJECTED);
    assertThat(error).hasMessageContaining("stale");
  }
}
