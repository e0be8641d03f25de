package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.SignedConfigurationUpdate;

class UpdateRulesTest {
  private final NetworkConfiguration network = ConfigurationFixture.createNetwork();
  private final Configuration.Builder next = network.getMessage().toBuilder();

  @Test
  void appliesMajorityUpdateOnce() {
    next.getLimitsBuilder().setBlockTimeoutMs(70);
    NetworkConfiguration updated = network.applyUpdate(signUpdate(101, 102, 103));
    assertThat(updated.getNumber()).isEqualTo(1);
    assertThat(updated.getLimits().getBlockTimeoutMs()).isEqualTo(70);
    assertThatThrownBy(() -> updated.applyUpdate(signUpdate(101, 102, 103)))
        .hasMessageContaining("stale");
  }

  @Test
  void countsOneOrganizationOnce() {
    assertRefused("do not satisfy", 101, 102);
    assertRefused("two approvals of member2", 101, 102, 202);
  }

  @Test
  void refusesNonMembersKey() {
    assertRefused("neither an admin key", 101, 102, 303);
  }

  @Test
  void changesKeysOnlyWithOwnersConsent() {
    next.getOrganizationsBuilder(4)
        .setAdminKeys(0, ConfigurationFixture.createKey(305).getVerifyingKey().getBytes());
    assertRefused("changes member5", 101, 102, 103, 104);
    assertRefused("neither an admin key", 101, 102, 305);
    assertThat(network.applyUpdate(signUpdate(101, 102, 205)).getNumber()).isEqualTo(1);
  }

  @Test
  void addsPeerOnlyWithOwnersConsent() {
    next.addPeers(ConfigurationFixture.createNode(15, 5)).setNextNodeId(16);
    assertRefused("changes member5", 101, 102, 103);
    assertThat(network.applyUpdate(signUpdate(101, 102, 105)).getPeers(5)).hasSize(2);
  }

  @Test
  void doesNotCountJoiningOrganizationTowardsMajority() {
    next.addOrganizations(ConfigurationFixture.createOrganization(6)).setNextOrganizationId(7);
    assertRefused("do not satisfy", 101, 102, 106);
    assertThat(network.applyUpdate(signUpdate(101, 102, 103, 106)).getOrganizations()).hasSize(6);
  }

  @Test
  void verifiesJoiningOrganizationsOnlyAfterTheGovernancePolicy() {
    next.addOrganizations(ConfigurationFixture.createOrganization(6)).setNextOrganizationId(7);
    assertRefused("do not satisfy", 306, 101);
    assertRefused("neither an admin key", 306, 101, 102, 103);
  }

  @Test
  void refusesLossOfQuorum() {
    next.setOrderers(0, ConfigurationFixture.createNode(15, 1))
        .setOrderers(1, ConfigurationFixture.createNode(16, 2))
        .setNextNodeId(17);
    assertRefused("lose the quorum", 101, 102, 103);
  }

  @Test
  void refusesMoreThanFOrderersInOneOrganization() {
    next.addOrderers(ConfigurationFixture.createNode(15, 1)).setNextNodeId(16);
    assertRefused("member1 runs 2 of 5 orderers", 101, 102, 103);
  }

  @Test
  void refusesPolicyThatRepeatsASigner() {
    next.setGovernancePolicy(
        PolicyText.parse("OutOf(2, member1, member1, member2)", network.getOrganizations()));
    assertRefused("repeats a term", 101, 102, 103);
  }

  @Test
  void haltsOnlyAtApprovedUnknownRules() {
    next.setRulesVersion(NetworkConfiguration.RULES_VERSION + 1);
    assertRefused("do not satisfy", 101);
    assertThatThrownBy(() -> network.applyUpdate(signUpdate(101, 102, 103)))
        .isInstanceOf(UnsupportedVersionException.class);
  }

  @Test
  void refusesRulesVersionBelowOne() {
    next.setRulesVersion(0);
    assertRefused("rules_version is 0, but must be at least 1", 101, 102, 103);
  }

  private void assertRefused(String expectedMessage, int... keyNumbers) {
    assertThatThrownBy(() -> network.applyUpdate(signUpdate(keyNumbers)))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(expectedMessage);
  }

  /** The last two digits of a key number are the approving organization's ID. */
  private SignedConfigurationUpdate signUpdate(int... keyNumbers) {
    ByteString update = UpdateRules.createUpdate(network, next.build()).toByteString();
    SignedConfigurationUpdate.Builder signed =
        SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (int number : keyNumbers) {
      signed.addApprovals(
          UpdateRules.createApproval(
              network.getNetworkId(),
              update,
              number % 100,
              ConfigurationFixture.createKey(number)));
    }
    return signed.build();
  }
}
