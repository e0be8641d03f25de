package org.wuhollow.audit.validate;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Organization;

/** The rules of an update for encryption keys and secret parameters, which earlier rules ignore. */
final class EncryptionRules {
  private static final int KEY_BYTES = 32;

  private EncryptionRules() {}

  /** {@code next} must have all contracts and functions of {@code current}. */
  static void checkUpdate(Epoch current, Epoch next) {
    if (next.getConfiguration().getRulesVersion() >= Secrets.MIN_RULES_VERSION) {
      checkConfiguration(next);
    }
    if (current.getConfiguration().getRulesVersion() < Secrets.MIN_RULES_VERSION) {
      return;
    }
    for (Organization before : current.getConfiguration().getOrganizationsList()) {
      Organization after =
          Objects.requireNonNullElse(next.findOrganization(before.getId()), before);
      require(
          Collections.indexOfSubList(after.getEncryptionKeysList(), before.getEncryptionKeysList())
              == 0,
          "the update drops or replaces an encryption key of " + before.getName());
    }
    for (ContractDefinition before : current.getConfiguration().getContractsList()) {
      ContractDefinition after = Objects.requireNonNull(next.findContract(before.getId()));
      for (int index = 0; index < before.getFunctionsCount(); index++) {
        FunctionDefinition function = before.getFunctions(index);
        require(
            after
                .getFunctions(index)
                .getSecretParametersList()
                .containsAll(function.getSecretParametersList()),
            "the update makes a secret parameter of " + function.getName() + " public");
      }
    }
  }

  private static void checkConfiguration(Epoch epoch) {
    List<FunctionDefinition> secretFunctions =
        epoch.getConfiguration().getContractsList().stream()
            .flatMap(contract -> contract.getFunctionsList().stream())
            .filter(function -> function.getSecretParametersCount() > 0)
            .toList();
    secretFunctions.forEach(EncryptionRules::checkSecretParameters);
    Set<ByteString> keys = new HashSet<>();
    for (Organization member : epoch.getConfiguration().getOrganizationsList()) {
      require(
          secretFunctions.isEmpty()
              || member.getEncryptionKeysCount() > 0
              || epoch.isSuspended(member.getId()),
          "the update has secret parameters, but no encryption key of " + member.getName());
      for (ByteString key : member.getEncryptionKeysList()) {
        require(
            key.size() == KEY_BYTES && keys.add(key),
            "an encryption key of " + member.getName() + " is malformed or listed twice");
      }
    }
  }

  private static void checkSecretParameters(FunctionDefinition function) {
    List<Integer> indexes = function.getSecretParametersList();
    require(
        !function.getIsQuery()
            && indexes.equals(
                IntStream.range(0, function.getParameterNamesCount())
                    .boxed()
                    .filter(indexes::contains)
                    .toList()),
        "secret_parameters of "
            + function.getName()
            + " are not ascending parameter indexes of an operation");
  }
}
