package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;

/**
 * A network of 6 organizations with 2 peers each, and 4 orderers. Peer p of organization o has the
 * ID 10 * o + p, and orderer n the ID 100 + n. Odd organizations and orderers are at site "east".
 */
public final class TestConfigurations {
  static final int ORGANIZATION_COUNT = 6;
  static final int CONTRACT_ID = 1;

  public static final NetworkConfiguration GENESIS = createGenesis(ORGANIZATION_COUNT, 2, 100);

  private TestConfigurations() {}

  public static SigningKey createKey(int number) {
    return SigningKey.fromSeed(new Hash(number, 0, 0, 0).toByteArray());
  }

  /** Returns an update of {@code current} that every organization, old or new, approves. */
  public static SignedConfigurationUpdate signUpdate(
      NetworkConfiguration current, Consumer<Configuration.Builder> change) {
    Configuration.Builder next =
        current.getMessage().toBuilder().setNumber(current.getNumber() + 1);
    change.accept(next);
    ByteString bytes =
        ConfigurationUpdate.newBuilder()
            .setPreviousConfigurationHash(current.getHash().toByteString())
            .setConfiguration(next)
            .build()
            .toByteString();
    Hash hash = Hash.compute(HashDomain.CONFIGURATION, bytes);
    var update = SignedConfigurationUpdate.newBuilder().setUpdate(bytes);
    for (int id :
        Stream.concat(next.getOrganizationsList().stream(), current.getOrganizations().stream())
            .map(Organization::getId)
            .distinct()
            .sorted()
            .toList()) {
      SigningKey key = createKey(1_000 + id);
      update.addApprovals(
          Approval.newBuilder()
              .setOrganizationId(id)
              .setPublicKey(key.getVerifyingKey().getBytes())
              .setSignature(
                  key.sign(SignatureDomain.CONFIGURATION_APPROVAL, current.getNetworkId(), hash)));
    }
    return update.build();
  }

  /** Returns a header over {@code update} that the first {@code signerCount} orderers sign. */
  static SignedHeader signHeader(
      NetworkConfiguration current,
      BlockHeader.Kind kind,
      SignedConfigurationUpdate update,
      int signerCount) {
    ByteString header =
        new BlockHeader(
                kind,
                1,
                current.getNumber(),
                0,
                current.getNetworkId(),
                List.of(BlockHeader.computePayloadDigest(update.toByteString())),
                ByteString.EMPTY)
            .encode();
    var signed = SignedHeader.newBuilder().setHeader(header);
    for (NodeDefinition orderer : current.getOrderers().subList(0, signerCount)) {
      signed.addSignatures(
          BlockVerifier.signHeader(
              current.getNetworkId(),
              BlockHeader.computeHash(header),
              orderer.getId(),
              createKey(orderer.getId())));
    }
    return signed.build();
  }

  static Organization createOrganization(int id) {
    return Organization.newBuilder()
        .setId(id)
        .setName("member" + id)
        .addAdminKeys(createKey(1_000 + id).getVerifyingKey().getBytes())
        .build();
  }

  static NodeDefinition createNode(int id, int organizationId) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName("node" + id)
        .setOrganizationId(organizationId)
        .setSite(organizationId % 2 == 1 ? "east" : "west")
        .setSigningKey(createKey(id).getVerifyingKey().getBytes())
        .build();
  }

  static NetworkConfiguration createGenesis(
      int organizationCount, int peersPerOrganization, int ordererIdBase) {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.BFT)
            .setNextOrganizationId(organizationCount + 1)
            .setNextNodeId(ordererIdBase + 5)
            .addContracts(
                ContractDefinition.newBuilder()
                    .setId(CONTRACT_ID)
                    .setName("counter")
                    .setVersion(1)
                    .setPolicy(Policies.requireAny(3))
                    .addGuardRules(
                        GuardRule.newBuilder().setKeyType("counter").addOrganizationSegments(1))
                    .addGuardRules(
                        GuardRule.newBuilder()
                            .setKeyType("counter-debit")
                            .addOrganizationSegments(1))
                    .addFunctions(
                        FunctionDefinition.newBuilder()
                            .setName("increment")
                            .addAllParameterNames(
                                List.of("key", "guard", "refusal", "value_bytes")))
                    .addFunctions(
                        FunctionDefinition.newBuilder()
                            .setName("get")
                            .addParameterNames("key")
                            .setIsQuery(true)));
    for (int id = 1; id <= organizationCount; id++) {
      builder.addOrganizations(createOrganization(id));
      for (int number = 1; number <= peersPerOrganization; number++) {
        builder.addPeers(createNode(10 * id + number, id));
      }
      if (id <= 4) {
        builder.addOrderers(createNode(ordererIdBase + id, id));
      }
    }
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build().toByteString());
  }
}
