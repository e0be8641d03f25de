package org.wuhollow.grain;

import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.GrainKeys;

/**
 * Which of a member's records a report selects: its own, its customers', or one customer's.
 *
 * @param customer empty unless one customer is selected
 */
record CustomerScope(boolean includesOwn, boolean includesCustomers, String customer) {
  static final String OWN_SEGMENT = "=";
  static final String ANY_CUSTOMER_SEGMENT = "+";
  static final CustomerScope ALL = new CustomerScope(true, true, "");

  /** A confined caller gets its customer by default if {@code memberId} is its own member. */
  static CustomerScope parse(Request request, int memberId) {
    GrainArguments arguments = request.arguments();
    if (arguments.isPresent("own")) {
      if (arguments.isPresent("customer")) {
        throw new ContractRejection("give at most one of the arguments customer and own");
      }
      boolean isOwn = ReportArguments.getFlag(request, "own");
      return new CustomerScope(isOwn, !isOwn, "");
    }
    return parseCustomer(request, memberId);
  }

  /** As {@link #parse}, for a report without the argument own. */
  static CustomerScope parseCustomer(Request request, int memberId) {
    GrainArguments arguments = request.arguments();
    Caller caller = request.context().getCaller();
    String customer =
        arguments.isPresent("customer") || caller.organization().id() != memberId
            ? arguments.getCustomer("customer")
            : caller.findCustomer().orElse("");
    return customer.isEmpty() ? ALL : new CustomerScope(false, true, customer);
  }

  /** Returns the term segments under which a record of {@code customer}, or of none, is found. */
  static List<String> listSegmentsOf(String customer) {
    if (customer.isEmpty()) {
      return List.of(OWN_SEGMENT);
    }
    // A record's guards can write any text, and '/' would put it under another customer.
    return GrainArguments.isIdentifier(customer)
        ? List.of(ANY_CUSTOMER_SEGMENT, buildSegment(customer))
        : List.of(ANY_CUSTOMER_SEGMENT);
  }

  static String buildSegment(String customer) {
    return GrainKeys.CUSTOMER_MARKER + customer;
  }

  boolean isOneCustomer() {
    return !customer.isEmpty();
  }

  /** Returns term segments that together have each selected record once, the member's own first. */
  List<String> listSegments() {
    if (isOneCustomer()) {
      return List.of(buildSegment(customer));
    }
    return Stream.of(OWN_SEGMENT, ANY_CUSTOMER_SEGMENT)
        .filter(segment -> includesKind(segment.equals(OWN_SEGMENT)))
        .toList();
  }

  /** {@code recordCustomer} is empty for a record of the member itself. */
  boolean includes(String recordCustomer) {
    return isOneCustomer()
        ? customer.equals(recordCustomer)
        : includesKind(recordCustomer.isEmpty());
  }

  boolean includesKind(boolean isOwn) {
    return isOwn ? includesOwn : includesCustomers;
  }
}
