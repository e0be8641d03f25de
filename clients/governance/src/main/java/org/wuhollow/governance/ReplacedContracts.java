package org.wuhollow.governance;

import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.core.config.Release;
import org.wuhollow.peer.contract.ContractDefinitions;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;

/** The bundled contracts that the members have replaced by a JAR, which no release upgrades. */
public final class ReplacedContracts {
  private record Replacement(ContractDefinition jar, ContractDefinition bundled) {
    /** Limits count secret amounts, so a JAR without them also escapes every amount limit. */
    boolean lacksSecrets() {
      return IntStream.range(0, Math.min(jar.getFunctionsCount(), bundled.getFunctionsCount()))
          .filter(
              index ->
                  jar.getFunctions(index).getName().equals(bundled.getFunctions(index).getName()))
          .anyMatch(
              index ->
                  jar.getFunctions(index).getSecretParametersCount() == 0
                      && bundled.getFunctions(index).getSecretParametersCount() > 0);
    }

    String describeUpgrade() {
      return "%s runs the members' own JAR, which release %s does not upgrade%s. Build it again from this release's source, and approve it with 'wuhollow config propose contract'"
          .formatted(
              jar.getName(),
              Release.CURRENT.name(),
              lacksSecrets()
                  ? ": its amounts are public, and no identity's amount limit or approval threshold applies to them"
                  : "");
    }
  }

  private ReplacedContracts() {}

  static List<String> describeAll(Configuration configuration) {
    return streamReplacements(configuration).map(Replacement::describeUpgrade).toList();
  }

  /** Describes each JAR in which amounts are public that the bundled contract keeps secret. */
  public static List<String> describeJarsWithoutSecrets(Configuration configuration) {
    return streamReplacements(configuration)
        .filter(Replacement::lacksSecrets)
        .map(Replacement::describeUpgrade)
        .toList();
  }

  private static Stream<Replacement> streamReplacements(Configuration configuration) {
    return ServiceLoader.load(Contract.class).stream()
        .map(provider -> provider.get().getDescriptor())
        .flatMap(descriptor -> streamReplacements(configuration, descriptor));
  }

  private static Stream<Replacement> streamReplacements(
      Configuration configuration, ContractDescriptor bundled) {
    return configuration.getContractsList().stream()
        .filter(each -> each.getName().equals(bundled.name()) && !each.getCodeHash().isEmpty())
        .map(
            jar ->
                new Replacement(jar, ContractDefinitions.create(jar.getId(), bundled, List.of())));
  }
}
