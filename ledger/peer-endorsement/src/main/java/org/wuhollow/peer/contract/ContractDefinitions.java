package org.wuhollow.peer.contract;

import java.util.List;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.config.PolicyText;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.Organization;

/** Converts a contract's descriptor to its entry in the network configuration. */
public final class ContractDefinitions {
  private ContractDefinitions() {}

  /** The policy's names are resolved among {@code organizations}. The code hash is left empty. */
  public static ContractDefinition create(
      int contractId, ContractDescriptor descriptor, List<Organization> organizations) {
    return convertDescriptor(descriptor)
        .setId(contractId)
        .setPolicy(PolicyText.parse(descriptor.policy(), organizations))
        .build();
  }

  /** Ignores the policy, which the members can change without the code. */
  static boolean isDescribedBy(ContractDefinition definition, ContractDescriptor descriptor) {
    return convertDescriptor(descriptor)
        .build()
        .equals(definition.toBuilder().clearId().clearPolicy().clearCodeHash().build());
  }

  private static ContractDefinition.Builder convertDescriptor(ContractDescriptor descriptor) {
    ContractDefinition.Builder definition =
        ContractDefinition.newBuilder().setName(descriptor.name()).setVersion(descriptor.version());
    descriptor
        .guardRules()
        .forEach(
            rule ->
                definition.addGuardRules(
                    GuardRule.newBuilder()
                        .setKeyType(rule.keyType())
                        .addAllOrganizationSegments(rule.organizationSegments())));
    descriptor
        .functions()
        .forEach(
            function ->
                definition.addFunctions(
                    FunctionDefinition.newBuilder()
                        .setName(function.name())
                        .addAllParameterNames(function.parameterNames())
                        .addAllSecretParameters(
                            function.secretParameterNames().stream()
                                .map(function.parameterNames()::indexOf)
                                .sorted()
                                .toList())
                        .setAllowsSuspended(function.allowsSuspended())
                        .setIsQuery(function.isQuery())));
    return definition;
  }
}
