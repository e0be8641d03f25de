package org.wuhollow.core.config;

import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/**
 * A network of 5 organizations with one peer each and 4 orderers. A key's seed is its owner's
 * number.
 */
public final class ConfigurationFixture {
  private ConfigurationFixture() {}

  public static SigningKey createKey(int number) {
    return SigningKey.fromSeed(new Hash(number, 0, 0, 0).toByteArray());
  }

  static Organization createOrganization(int id) {
    return Organization.newBuilder()
        .setId(id)
        .setName("member" + id)
        .addAdminKeys(createKey(100 + id).getVerifyingKey().getBytes())
        .setRecoveryKey(createKey(200 + id).getVerifyingKey().getBytes())
        .build();
  }

  static NodeDefinition createNode(int id, int organizationId) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName("node" + id)
        .setOrganizationId(organizationId)
        .setSigningKey(createKey(id).getVerifyingKey().getBytes())
        .build();
  }

  /** Peers have the IDs 1 to 5 and orderers 11 to 14. */
  public static NetworkConfiguration createNetwork() {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.BFT)
            .setNextOrganizationId(6)
            .setNextNodeId(15);
    for (int id = 1; id <= 5; id++) {
      builder.addOrganizations(createOrganization(id)).addPeers(createNode(id, id));
      if (id <= 4) {
        builder.addOrderers(createNode(10 + id, id));
      }
    }
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build().toByteString());
  }
}
