package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Suspension;

final class ReleaseUpgradeTest {
  private static final ByteString JAR_HASH = ByteString.copyFrom(new byte[32]);

  @Test
  void networkWithConfidentialAmountsNeedsOneUpdate() {
    Configuration next = applyNextStage(createNetwork(4, 4, ByteString.EMPTY));

    assertThat(ReleaseUpgrade.isComplete(next)).isTrue();
    assertThat(next.getContracts(1).getVersion()).isEqualTo(5);
  }

  @Test
  void jarWithPublicAmountsBlocksTheActivationOfLimits() {
    Configuration initial = createNetwork(3, 3, JAR_HASH);
    Configuration next = applyNextStage(initial);

    assertThat(next.getRulesVersion()).isEqualTo(NetworkConfiguration.RULES_VERSION);
    assertThat(ReleaseUpgrade.describeNextStage(initial, next).orElseThrow())
        .contains("amounts are public");
    assertThatThrownBy(() -> applyNextStage(next))
        .hasMessageContainingAll("grain", "amounts are public");

    var draft = new ConfigurationDraft(next);
    draft.putContract(new GrainContract().getDescriptor(), JAR_HASH);
    assertThat(ReleaseUpgrade.isComplete(applyNextStage(draft.build()))).isTrue();
  }

  @Test
  void completedUpgradeNamesTheJarThatItKept() {
    Configuration outdated = applyNextStage(createNetwork(4, 3, JAR_HASH));
    Configuration confidential = applyNextStage(createNetwork(4, 4, JAR_HASH));

    assertThatThrownBy(() -> applyNextStage(outdated))
        .hasMessageContainingAll("grain", "amounts are public");
    assertThatThrownBy(() -> applyNextStage(confidential))
        .hasMessageContaining("grain runs the members' own JAR")
        .hasMessageNotContaining("public");
  }

  @Test
  void suspendedMemberWithoutAKeyBlocksConfidentialAmountsUnlessItIsLeftBehind() {
    Configuration suspended =
        applyNextStage(createNetwork(3, 3, ByteString.EMPTY)).toBuilder()
            .addOrganizations(Organization.newBuilder().setId(2).setName("larch"))
            .addPeers(NodeDefinition.newBuilder().setOrganizationId(2).setName("larch-p1"))
            .addSuspensions(Suspension.newBuilder().setOrganizationId(2))
            .build();

    assertThatThrownBy(() -> applyNextStage(suspended))
        .hasMessageContaining("--leave-behind larch-p1");

    var draft = new ConfigurationDraft(suspended);
    ReleaseUpgrade.applyNextStage(draft, List.of("larch-p1"));
    assertThat(ReleaseUpgrade.isComplete(draft.build())).isTrue();
    assertThat(ReleaseUpgrade.listGaps(draft.build()))
        .singleElement()
        .asString()
        .contains("larch has no encryption key");
  }

  private static Configuration applyNextStage(Configuration current) {
    var draft = new ConfigurationDraft(current);
    ReleaseUpgrade.applyNextStage(draft, List.of());
    return draft.build();
  }

  private static Configuration createNetwork(
      int rulesVersion, int grainVersion, ByteString codeHash) {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.RAFT)
            .setRulesVersion(rulesVersion)
            .addOrganizations(
                Organization.newBuilder().setId(1).setName("alder").addEncryptionKeys(JAR_HASH));
    if (rulesVersion >= 4) {
      builder.setContracts(0, ConfigurationDefaults.IDENTITY_CONTRACT_VERSION_2);
    }
    var draft = new ConfigurationDraft(builder.build());
    draft.putContract(
        ContractVersions.selectVersion(new GrainContract(), grainVersion).getDescriptor(),
        codeHash);
    return draft.build();
  }
}
