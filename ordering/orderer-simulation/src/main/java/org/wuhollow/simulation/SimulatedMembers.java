package org.wuhollow.simulation;

import java.util.function.Consumer;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/** The members of a simulated network. Organization i has orderer i and one to three peers. */
public final class SimulatedMembers {
  private SimulatedMembers() {}

  public static NetworkConfiguration createGenesis(
      int ordererCount, Consumer<Limits.Builder> limitsEditor) {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.BFT)
            .setGovernancePolicy(Policies.requireAny(1));
    limitsEditor.accept(builder.getLimitsBuilder());
    for (int id = 1; id <= ordererCount; id++) {
      addMember(builder, id);
    }
    for (int id = 1; id <= ordererCount; id++) {
      for (int count = id % 3; count >= 0; count--) {
        addPeer(builder, id);
      }
    }
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build().toByteString());
  }

  public static void addPeer(Configuration.Builder builder, int organizationId) {
    int id = builder.getNextNodeId();
    builder
        .addPeers(
            NodeDefinition.newBuilder()
                .setId(id)
                .setName("peer" + id)
                .setOrganizationId(organizationId)
                .setSigningKey(createKey(id).getVerifyingKey().getBytes()))
        .setNextNodeId(id + 1);
  }

  /** Adds an organization with an orderer and without peers. */
  public static void addMember(Configuration.Builder builder, int id) {
    builder
        .addOrganizations(
            Organization.newBuilder()
                .setId(id)
                .setName("member" + id)
                .addAdminKeys(createKey(-id).getVerifyingKey().getBytes()))
        .addOrderers(
            NodeDefinition.newBuilder()
                .setId(id)
                .setName("orderer" + id)
                .setOrganizationId(id)
                .setSigningKey(createKey(id).getVerifyingKey().getBytes()))
        .setNextOrganizationId(id + 1)
        .setNextNodeId(id + 1);
  }

  public static SigningKey createKey(int number) {
    return SigningKey.fromSeed(new Hash(number, 0, 0, 0).toByteArray());
  }
}
