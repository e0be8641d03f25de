package org.wuhollow.client.reader;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 * @param parties names of members that are the caller, or that a changed record names or named
 * @param customers those of the reader's organization, or {@code member/customer}, that a changed
 *     record names, or for which the caller acted
 */
public record EventFilter(
    Set<String> contracts,
    Set<String> functions,
    Set<String> organizations,
    Set<String> keyPrefixes,
    Set<String> eventNames,
    Set<String> parties,
    Set<String> customers) {
  public static final EventFilter ALL =
      new EventFilter(Set.of(), Set.of(), Set.of(), Set.of(), Set.of());

  /** An event matches if it has one of the values. */
  record Condition(EventAttribute attribute, Set<String> values) {}

  public EventFilter {
    contracts = Set.copyOf(contracts);
    functions = Set.copyOf(functions);
    organizations = Set.copyOf(organizations);
    keyPrefixes = Set.copyOf(keyPrefixes);
    eventNames = Set.copyOf(eventNames);
    parties = Set.copyOf(parties);
    customers = Set.copyOf(customers);
  }

  public EventFilter(
      Set<String> contracts,
      Set<String> functions,
      Set<String> organizations,
      Set<String> keyPrefixes,
      Set<String> eventNames) {
    this(contracts, functions, organizations, keyPrefixes, eventNames, Set.of(), Set.of());
  }

  public EventFilter withParties(Set<String> names) {
    return new EventFilter(
        contracts, functions, organizations, keyPrefixes, eventNames, names, customers);
  }

  public EventFilter withCustomers(Set<String> names) {
    return new EventFilter(
        contracts, functions, organizations, keyPrefixes, eventNames, parties, names);
  }

  /** {@code organization} is the name of the reader's. */
  List<Condition> listConditions(String organization) {
    Set<String> calls = new HashSet<>();
    contracts.forEach(
        contract ->
            functions.forEach(function -> calls.add(EventAttribute.joinNames(contract, function))));
    return Stream.of(
            new Condition(EventAttribute.CALL, calls),
            new Condition(EventAttribute.CONTRACT, calls.isEmpty() ? contracts : Set.of()),
            new Condition(EventAttribute.FUNCTION, calls.isEmpty() ? functions : Set.of()),
            new Condition(EventAttribute.ORGANIZATION, organizations),
            new Condition(EventAttribute.KEY, keyPrefixes),
            new Condition(EventAttribute.EVENT_NAME, eventNames),
            new Condition(EventAttribute.PARTY, parties),
            new Condition(
                EventAttribute.PARTY,
                customers.stream()
                    .map(
                        name ->
                            name.contains("/")
                                ? name
                                : EventAttribute.joinNames(organization, name))
                    .collect(Collectors.toSet())))
        .filter(condition -> !condition.values().isEmpty())
        .toList();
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
    Set<String> members = new HashSet<>(organizations);
    members.addAll(parties);
    customers.stream()
        .filter(name -> name.contains("/"))
        .forEach(name -> members.add(name.substring(0, name.indexOf('/'))));
    if (!members.isEmpty()) {
      checkNames(
          "organization",
          members,
          Stream.of(
                  configuration.listAllOrganizationNames(),
                  configuration.listFormerOrganizationNames())
              .flatMap(List::stream)
              .distinct()
              .toList());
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
