package org.wuhollow.client.reader;

import java.util.List;
import java.util.Set;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * Selects the transactions that match an element of every set. An empty set matches all.
 *
 * @param organizations names of the callers' organizations
 * @param keyPrefixes matched against the changed keys
 * @param eventNames matched against the events that the contract emitted
 */
public record EventFilter(
    Set<String> contracts,
    Set<String> functions,
    Set<String> organizations,
    Set<String> keyPrefixes,
    Set<String> eventNames) {
  public static final EventFilter ALL =
      new EventFilter(Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

  public EventFilter {
    contracts = Set.copyOf(contracts);
    functions = Set.copyOf(functions);
    organizations = Set.copyOf(organizations);
    keyPrefixes = Set.copyOf(keyPrefixes);
    eventNames = Set.copyOf(eventNames);
  }

  boolean matches(TransactionContent content) {
    return content.operations().stream()
            .anyMatch(
                call ->
                    (contracts.isEmpty() || contracts.contains(call.contract()))
                        && (functions.isEmpty() || functions.contains(call.function())))
        && (organizations.isEmpty() || organizations.contains(content.organization()))
        && (keyPrefixes.isEmpty()
            || content.changes().stream()
                .anyMatch(change -> keyPrefixes.stream().anyMatch(change.key()::startsWith)))
        && (eventNames.isEmpty()
            || content.events().stream().anyMatch(event -> eventNames.contains(event.name())));
  }

  /** A misspelled name would otherwise give a stream that stays empty. */
  void checkNames(NetworkConfiguration configuration) {
    checkNames(
        "contract",
        contracts,
        configuration.getContracts().stream().map(ContractDefinition::getName).toList());
    checkNames(
        "function",
        functions,
        configuration.getContracts().stream()
            .flatMap(contract -> contract.getFunctionsList().stream())
            .filter(function -> !function.getIsQuery())
            .map(FunctionDefinition::getName)
            .toList());
    if (!organizations.isEmpty()) {
      checkNames("organization", organizations, configuration.listAllOrganizationNames());
    }
  }

  private static void checkNames(String kind, Set<String> names, List<String> knownNames) {
    for (String name : names) {
      if (!knownNames.contains(name)) {
        throw new LedgerException(
            ErrorCode.INVALID_REQUEST,
            "unknown %s \"%s\"; the network has %s".formatted(kind, name, knownNames));
      }
    }
  }
}
