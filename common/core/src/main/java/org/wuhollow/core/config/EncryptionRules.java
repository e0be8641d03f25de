package org.wuhollow.core.config;

import static org.wuhollow.core.config.ConfigurationException.require;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.core.crypto.X25519Points;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationOrBuilder;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Organization;

/**
 * The rules for encryption keys and secret parameters. Under an earlier rules version both are
 * ignored, not refused: a release that does not know these fields accepts any value in them.
 */
public final class EncryptionRules {
  private EncryptionRules() {}

  public static boolean areActive(ConfigurationOrBuilder configuration) {
    return RulesFeature.SECRETS.isActiveUnder(configuration.getRulesVersion());
  }

  /** Returns the ascending indexes of the parameters of {@code function} that are secret. */
  public static List<Integer> getSecretParameters(
      Configuration configuration, FunctionDefinition function) {
    return areActive(configuration) ? function.getSecretParametersList() : List.of();
  }

  static void validate(Configuration configuration) {
    if (!areActive(configuration)) {
      return;
    }
    Set<ByteString> keys = new HashSet<>();
    for (Organization member : configuration.getOrganizationsList()) {
      for (ByteString key : member.getEncryptionKeysList()) {
        require(
            X25519Points.isPublicKey(key),
            "an encryption key of %s is not an X25519 public key, or has a small order",
            member.getName());
        require(
            keys.add(key),
            "an encryption key of %s appears twice in the configuration",
            member.getName());
      }
    }
    for (ContractDefinition contract : configuration.getContractsList()) {
      contract.getFunctionsList().forEach(EncryptionRules::validateSecretParameters);
      if (hasSecretParameters(contract)) {
        requireKeys(configuration, contract);
      }
    }
  }

  /** Stored values name their keys by index, and callers rely on a parameter that is secret. */
  static void checkTransition(Configuration current, Configuration next) {
    if (!areActive(current)) {
      return;
    }
    Map<Integer, List<ByteString>> keysByMember =
        current.getOrganizationsList().stream()
            .collect(Collectors.toMap(Organization::getId, Organization::getEncryptionKeysList));
    for (Organization member : next.getOrganizationsList()) {
      require(
          Collections.indexOfSubList(
                  member.getEncryptionKeysList(),
                  keysByMember.getOrDefault(member.getId(), List.of()))
              == 0,
          "%s must keep its encryption keys; an update can only append",
          member.getName());
    }
    for (ContractDefinition contract : current.getContractsList()) {
      next.getContractsList().stream()
          .filter(upgrade -> upgrade.getId() == contract.getId())
          .forEach(upgrade -> checkUpgrade(contract, upgrade));
    }
  }

  /** Returns whether {@code next} makes an existing parameter secret, or rotates a key. */
  static boolean restrictsReaders(Configuration current, Configuration next) {
    return hasNewSecretParameter(current, next) || (areActive(current) && hasNewKey(current, next));
  }

  private static boolean hasNewSecretParameter(Configuration current, Configuration next) {
    Map<Integer, ContractDefinition> upgradesById =
        next.getContractsList().stream()
            .collect(Collectors.toMap(ContractDefinition::getId, contract -> contract));
    for (ContractDefinition contract : current.getContractsList()) {
      ContractDefinition upgrade = upgradesById.getOrDefault(contract.getId(), contract);
      for (int id = 0; id < contract.getFunctionsCount(); id++) {
        FunctionDefinition function = contract.getFunctions(id);
        List<Integer> secretIndexes = getSecretParameters(current, function);
        if (getSecretParameters(next, upgrade.getFunctions(id)).stream()
            .anyMatch(
                index ->
                    index < function.getParameterNamesCount() && !secretIndexes.contains(index))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasNewKey(Configuration current, Configuration next) {
    Map<Integer, Organization> membersById =
        current.getOrganizationsList().stream()
            .collect(Collectors.toMap(Organization::getId, member -> member));
    for (Organization member : next.getOrganizationsList()) {
      int keyCount = membersById.getOrDefault(member.getId(), member).getEncryptionKeysCount();
      if (keyCount > 0 && keyCount < member.getEncryptionKeysCount()) {
        return true;
      }
    }
    return false;
  }

  public static boolean hasSecretParameters(ContractDefinition contract) {
    return contract.getFunctionsList().stream()
        .anyMatch(function -> function.getSecretParametersCount() > 0);
  }

  private static void validateSecretParameters(FunctionDefinition function) {
    int previousIndex = -1;
    for (int index : function.getSecretParametersList()) {
      require(
          !function.getIsQuery(),
          "query %s cannot have a secret parameter; only the caller's member sees a query",
          function.getName());
      require(
          index > previousIndex && index < function.getParameterNamesCount(),
          "secret_parameters of %s must be ascending indexes of its parameters",
          function.getName());
      previousIndex = index;
    }
  }

  private static void requireKeys(Configuration configuration, ContractDefinition contract) {
    var suspensions = new Suspensions(configuration);
    List<String> names =
        configuration.getOrganizationsList().stream()
            .filter(
                member ->
                    member.getEncryptionKeysCount() == 0
                        && !suspensions.isSuspended(member.getId()))
            .map(Organization::getName)
            .toList();
    require(
        names.isEmpty(),
        "contract %s has secret parameters, but %s have no encryption key; each registers one with 'wuhollow config propose rotate-keys --encryption'",
        contract.getName(),
        names);
  }

  /** {@code next} must have at least the functions of {@code current}. */
  private static void checkUpgrade(ContractDefinition current, ContractDefinition next) {
    for (int index = 0; index < current.getFunctionsCount(); index++) {
      FunctionDefinition function = current.getFunctions(index);
      require(
          next.getFunctions(index)
              .getSecretParametersList()
              .containsAll(function.getSecretParametersList()),
          "the secret parameters of %s in contract %s must stay secret",
          function.getName(),
          current.getName());
    }
  }
}
