package org.wuhollow.orderer;

import com.google.protobuf.ByteString;
import java.util.function.UnaryOperator;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** Configurations and bundles for tests. Organization i runs orderer i and peer 100 + i. */
public final class TestNetworks {
  public static final int ORGANIZATION_COUNT = 6;

  private TestNetworks() {}

  static SigningKey createKey(int number) {
    return SigningKey.fromSeed(new Hash(number, 0, 0, 0).toByteArray());
  }

  public static NodeDefinition createNode(int id, int organizationId) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName("node" + id)
        .setOrganizationId(organizationId)
        .setSigningKey(createKey(id).getVerifyingKey().getBytes())
        .build();
  }

  public static NetworkConfiguration createGenesis(
      String plugin, int ordererCount, UnaryOperator<Limits.Builder> limits) {
    return createGenesis(plugin, ordererCount, NetworkConfiguration.RULES_VERSION, limits);
  }

  public static NetworkConfiguration createGenesis(
      String plugin, int ordererCount, int rulesVersion, UnaryOperator<Limits.Builder> limits) {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(plugin)
            .setNextOrganizationId(Math.max(ORGANIZATION_COUNT, ordererCount) + 1)
            .setRulesVersion(rulesVersion)
            .setNextNodeId(200);
    builder.setLimits(limits.apply(builder.getLimits().toBuilder()));
    for (int id = 1; id < builder.getNextOrganizationId(); id++) {
      builder
          .addOrganizations(
              Organization.newBuilder()
                  .setId(id)
                  .setName("member" + id)
                  .addAdminKeys(createKey(1_000 + id).getVerifyingKey().getBytes())
                  .setRecoveryKey(createKey(2_000 + id).getVerifyingKey().getBytes()))
          .addPeers(createNode(100 + id, id));
      if (id <= ordererCount) {
        builder.addOrderers(createNode(id, id));
      }
    }
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build().toByteString());
  }

  public static SignedConfigurationUpdate createUpdate(
      NetworkConfiguration current, UnaryOperator<Configuration.Builder> change) {
    ByteString update =
        UpdateRules.createUpdate(current, change.apply(current.getMessage().toBuilder()).build())
            .toByteString();
    SignedConfigurationUpdate.Builder signed =
        SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (int id = 1; id <= ORGANIZATION_COUNT; id++) {
      signed.addApprovals(
          UpdateRules.createApproval(current.getNetworkId(), update, id, createKey(1_000 + id)));
    }
    return signed.build();
  }

  /** Appends an encryption key to the first organization's. */
  public static SignedConfigurationUpdate createKeyUpdate(NetworkConfiguration current) {
    return createUpdate(
        current,
        next ->
            next.setOrganizations(
                0,
                next.getOrganizations(0).toBuilder()
                    .addEncryptionKeys(EncryptionKey.generate().getPublicKey())));
  }

  /** Returns a bundle as far as orderers read one. {@code number} makes it unique. */
  public static ByteString createBundle(int transactionCount, long number, int paddingBytes) {
    return new ByteWriter()
        .writeUvarint(transactionCount)
        .writeUvarint(number)
        .writeRaw(new byte[paddingBytes])
        .toByteString();
  }
}
