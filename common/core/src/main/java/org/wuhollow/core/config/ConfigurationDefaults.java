package org.wuhollow.core.config;

import java.util.List;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.Limits;

/** The parts of a new network's configuration that its founders need not choose. */
public final class ConfigurationDefaults {
  public static final Limits LIMITS =
      Limits.newBuilder()
          .setMaxBlockTransactions(8_000)
          .setMaxBlockBytes(4 << 20)
          .setMaxBundleTransactions(250)
          .setMaxBundleBytes(1 << 20)
          .setMaxTransactionBytes(256 << 10)
          .setMaxRangeRows(10_000)
          .setExpiryWindowBlocks(1_000)
          .setBlockTimeoutMs(25)
          .setMaxOrganizationBytesPerSecond(16 << 20)
          .build();

  public static final ContractDefinition IDENTITY_CONTRACT =
      ContractDefinition.newBuilder()
          .setId(0)
          .setName("identity")
          .setVersion(1)
          .setPolicy(Policies.requireAny(1))
          .addGuardRules(GuardRule.newBuilder().setKeyType("client").addOrganizationSegments(1))
          .addFunctions(defineFunction("enroll", false, "name", "public_key", "roles"))
          .addFunctions(defineFunction("revoke", false, "name"))
          .addFunctions(defineFunction("get_identity", true, "name", "organization"))
          .addFunctions(defineFunction("list_identities", true, "organization", "after", "limit"))
          .build();

  /** Adds limits and approvals. It needs rules version 4, and an encryption key of each member. */
  public static final ContractDefinition IDENTITY_CONTRACT_VERSION_2 =
      IDENTITY_CONTRACT.toBuilder()
          .setVersion(2)
          .addGuardRules(GuardRule.newBuilder().setKeyType("approval").addOrganizationSegments(1))
          .addGuardRules(
              GuardRule.newBuilder().setKeyType("approval-queue").addOrganizationSegments(1))
          .setFunctions(
              0,
              IDENTITY_CONTRACT.getFunctions(0).toBuilder()
                  .addParameterNames("limits")
                  .addSecretParameters(3))
          .addFunctions(defineFunction("request_approval", false, "request"))
          .addFunctions(defineFunction("get_approval", true, "id"))
          .addFunctions(defineFunction("list_approvals", true, "after", "limit"))
          .build();

  private ConfigurationDefaults() {}

  /** Replaces version 1 of the identity contract, if {@code configuration} has it. */
  public static void upgradeIdentityContract(Configuration.Builder configuration) {
    int index = configuration.getContractsList().indexOf(IDENTITY_CONTRACT);
    if (index >= 0) {
      configuration.setContracts(index, IDENTITY_CONTRACT_VERSION_2);
    }
  }

  /** Returns configuration 0 without organizations, nodes, next IDs and application contracts. */
  public static Configuration.Builder createBuilder(String orderingPlugin) {
    return Configuration.newBuilder()
        .setRulesVersion(NetworkConfiguration.RULES_VERSION)
        .setOrderingPlugin(orderingPlugin)
        .setLimits(LIMITS)
        .setGovernancePolicy(Policies.requireMajority())
        .addContracts(IDENTITY_CONTRACT);
  }

  private static FunctionDefinition defineFunction(
      String name, boolean isQuery, String... parameterNames) {
    return FunctionDefinition.newBuilder()
        .setName(name)
        .setIsQuery(isQuery)
        .addAllParameterNames(List.of(parameterNames))
        .build();
  }
}
