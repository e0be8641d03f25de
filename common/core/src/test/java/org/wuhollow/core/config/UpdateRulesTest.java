package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;

class UpdateRulesTest {
  private NetworkConfiguration network = ConfigurationFixture.createNetwork();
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
  void keepsTheBushelWeightOfACommodity() {
    next.addCommoditiesBuilder().setName("Sun/flowers").setPoundsPerBushel(28);
    assertRefused("the name of a commodity", 101, 102, 103);
    next.getCommoditiesBuilder(0).setName("sunflowers").setPoundsPerBushel(0);
    assertRefused("pounds_per_bushel of sunflowers", 101, 102, 103);
    next.getCommoditiesBuilder(0).setPoundsPerBushel(28);
    network = network.applyUpdate(signUpdate(101, 102, 103));
    next.getCommoditiesBuilder(0).setBaseMoistureBasisPoints(900).setIsRetired(true);
    network = network.applyUpdate(signUpdate(101, 102, 103));
    next.addCommodities(next.getCommodities(0));
    assertRefused("listed twice", 101, 102, 103);
    next.removeCommodities(1).getCommoditiesBuilder(0).setPoundsPerBushel(30);
    assertRefused("must keep its 28 pounds", 101, 102, 103);
    next.clearCommodities();
    assertRefused("must keep its 28 pounds", 101, 102, 103);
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
  void refusesGrowthUntilTheToleratedLiarsAreAnEarlierQuorum() {
    for (int id = 15; id < 20; id++) {
      next.addOrderers(ConfigurationFixture.createNode(id, (id - 1) % 5 + 1)).setNextNodeId(id + 1);
      // Five members cannot run six orderers.
      if (next.getOrderersCount() != 6) {
        network = network.applyUpdate(signUpdate(101, 102, 103, 104, 105));
      }
    }
    next.addOrderers(ConfigurationFixture.createNode(20, 5)).setNextNodeId(21);
    assertRefused("at most 9 orderers", 101, 102, 103, 104, 105);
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

  @Test
  void refusesAnEarlierRulesVersion() {
    next.setRulesVersion(1);
    assertRefused("must not fall", 101, 102, 103);
  }

  @Test
  void suspendedMemberCountsInNoPolicyAndOnlyManagesIdentities() {
    suspendMember(5);
    assertThat(network.mayTransact(5, 1, 0)).isFalse();
    assertThat(network.mayTransact(5, 0, 0)).isTrue();
    assertThat(network.isSatisfied(Policies.requireAny(3), OrganizationSet.of(1, 2, 5))).isFalse();
    next.clearSuspensions();
    assertRefused("do not satisfy", 101, 102, 105);
    assertThat(network.applyUpdate(signUpdate(101, 102, 103)).mayTransact(5, 1, 0)).isTrue();
  }

  @Test
  void majorityExpelsASuspendedMemberButNeverActsForIt() {
    Configuration original = next.build();
    next.removeOrganizations(4).removePeers(4);
    assertRefused("changes member5", 101, 102, 103, 104);
    next.clear().mergeFrom(original);
    suspendMember(5);
    List<Runnable> takeovers =
        List.of(
            this::replaceAdminKeyOfMember5,
            () -> next.getOrganizationsBuilder(4).setSuccessorId(1),
            () -> next.addPeers(ConfigurationFixture.createNode(15, 5)).setNextNodeId(16));
    for (Runnable takeover : takeovers) {
      takeover.run();
      assertRefused("changes member5", 101, 102, 103, 104);
      next.clear().mergeFrom(network.getMessage());
    }
    next.removeOrganizations(4).removePeers(4).clearSuspensions();
    assertThat(network.applyUpdate(signUpdate(101, 102, 103)).findOrganization(5)).isNull();
  }

  @Test
  void successorActsOnlyForAMemberThatIsSuspended() {
    next.getOrganizationsBuilder(4).setSuccessorId(6);
    assertRefused("unused ID", 101, 102, 105);
    next.getOrganizationsBuilder(4).setSuccessorId(4);
    network = network.applyUpdate(signUpdate(101, 102, 105));
    replaceAdminKeyOfMember5();
    assertRefused("changes member5", 101, 102, 103, 104);
    next.clear().mergeFrom(network.getMessage());
    suspendMember(5);
    next.removeOrganizations(4).removePeers(4).clearSuspensions();
    assertRefused("changes member5", 101, 102, 103);
    next.clear().mergeFrom(network.getMessage());
    replaceAdminKeyOfMember5();
    assertRefused("changes member5", 101, 102, 103);
    assertThat(network.applyUpdate(signUpdate(101, 102, 104)).getNumber()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void suspendedSuccessorBlocksRemovalOnlyUnderRulesVersion2(int rulesVersion) {
    Configuration.Builder current = network.getMessage().toBuilder().setRulesVersion(rulesVersion);
    current.getOrganizationsBuilder(3).setSuccessorId(5);
    current.getOrganizationsBuilder(4).setSuccessorId(4);
    current.addSuspensionsBuilder().setOrganizationId(4);
    current.addSuspensionsBuilder().setOrganizationId(5);
    Configuration removal =
        current.clone().removeOrganizations(4).removePeers(4).removeSuspensions(1).build();
    assertThat(UpdateRules.getAffectedOrganizations(current.build(), removal).contains(5))
        .isEqualTo(rulesVersion == 2);
  }

  @Test
  void refusesASuspensionThatMakesAPolicyUnsatisfiable() {
    next.setGovernancePolicy(Policies.requireAny(5)).addSuspensionsBuilder().setOrganizationId(5);
    assertRefused("cannot satisfy governance_policy", 101, 102, 103);
  }

  @Test
  void encryptionKeysAreOnlyAppendedWithOwnersConsent() {
    ByteString firstKey = addEncryptionKey(5);
    assertRefused("changes member5", 101, 102, 103);
    network = network.applyUpdate(signUpdate(101, 102, 105));
    ByteString secondKey = addEncryptionKey(5);
    assertThat(network.applyUpdate(signUpdate(101, 102, 105)).getEncryptionKeys(5))
        .containsExactly(firstKey, secondKey);
    next.getOrganizationsBuilder(4).clearEncryptionKeys();
    assertRefused("member5 must keep its encryption keys", 101, 102, 105);
    next.getOrganizationsBuilder(4).addEncryptionKeys(secondKey).addEncryptionKeys(firstKey);
    assertRefused("member5 must keep its encryption keys", 101, 102, 105);
  }

  @Test
  void refusesEncryptionKeyOfSmallOrderOrOfAnotherMember() {
    next.getOrganizationsBuilder(0).addEncryptionKeys(ByteString.copyFrom(new byte[32]));
    assertRefused("small order", 101, 102, 103);
    next.getOrganizationsBuilder(0).setEncryptionKeys(0, addEncryptionKey(2));
    assertRefused("appears twice", 101, 102, 103);
  }

  @Test
  void secretParameterNeedsAKeyOfEachUnsuspendedMemberAndStaysSecret() {
    FunctionDefinition.Builder function = addFunctionWithSecretParameter();
    List.of(1, 2, 3, 4).forEach(this::addEncryptionKey);
    assertRefused("[member5] have no encryption key", 101, 102, 103, 104);
    next.addSuspensionsBuilder().setOrganizationId(5);
    function.addSecretParameters(1);
    assertRefused("ascending indexes", 101, 102, 103, 104);
    function.clearSecretParameters().addSecretParameters(0);
    network = network.applyUpdate(signUpdate(101, 102, 103, 104));
    next.clearSuspensions();
    assertRefused("[member5] have no encryption key", 101, 102, 103);
    next.getContractsBuilder(1).setVersion(2);
    function.clearSecretParameters();
    assertRefused("must stay secret", 101, 102, 103);
  }

  @Test
  void rulesVersion3IgnoresEncryptionKeysAndSecretParameters() {
    next.setRulesVersion(3);
    network =
        NetworkConfiguration.fromGenesis(
            network.getGenesis().toBuilder().setConfiguration(next).build().toByteString());
    FunctionDefinition function = addFunctionWithSecretParameter().build();
    next.getOrganizationsBuilder(0).addEncryptionKeys(ByteString.EMPTY);
    NetworkConfiguration updated = network.applyUpdate(signUpdate(101, 102, 103));
    assertThat(updated.getEncryptionKeys(1)).isEmpty();
    assertThat(EncryptionRules.getSecretParameters(updated.getMessage(), function)).isEmpty();
  }

  private ByteString addEncryptionKey(int id) {
    ByteString key = EncryptionKey.generate().getPublicKey();
    next.getOrganizationsBuilder(id - 1).addEncryptionKeys(key);
    return key;
  }

  private FunctionDefinition.Builder addFunctionWithSecretParameter() {
    return next.addContractsBuilder()
        .setId(1)
        .setName("cash")
        .setVersion(1)
        .setPolicy(Policies.requireOrganization(1))
        .addFunctionsBuilder()
        .setName("pay")
        .addParameterNames("amount")
        .addSecretParameters(0);
  }

  private void suspendMember(int id) {
    next.addSuspensionsBuilder().setOrganizationId(id);
    network = network.applyUpdate(signUpdate(101, 102, 103));
  }

  private void replaceAdminKeyOfMember5() {
    next.getOrganizationsBuilder(4)
        .setAdminKeys(0, ConfigurationFixture.createKey(305).getVerifyingKey().getBytes());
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
