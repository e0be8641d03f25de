package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;

/** One invocation, with its arguments and state in the contract's terms. */
record Request(ContractContext context, GrainArguments arguments, GrainState state) {

  static ContractFunction defineTransaction(
      String name, Consumer<Request> operation, String... parameterNames) {
    return ContractFunction.ofTransaction(
        name, context -> run(operation, context, false), parameterNames);
  }

  /** Defines a transaction that starts with {@link #requireOwner}, and thus serves one customer. */
  static ContractFunction defineOwnerTransaction(
      String name, Consumer<Request> operation, String... parameterNames) {
    return defineTransaction(name, operation, parameterNames).withConfinedCallers();
  }

  /** No version can remove a function, since ledgers store its index. */
  static ContractFunction defineRetired(String name, String replacement, String... parameterNames) {
    return ContractFunction.ofTransaction(
        name,
        unused -> {
          throw new ContractRejection(name + " is retired; its replacement is " + replacement);
        },
        parameterNames);
  }

  static ContractFunction defineQuery(
      String name, BiConsumer<Request, JsonObject> query, String... parameterNames) {
    Consumer<Request> operation =
        request -> request.returnJson(json -> query.accept(request, json));
    return ContractFunction.ofQuery(name, context -> run(operation, context), parameterNames);
  }

  /** Returns the caller's organization ID if the caller may act in {@code role}. */
  int requireRole(String role) {
    return Roles.requireRole(context.getCaller(), role);
  }

  /** Returns for whom the caller may dispose of titles and cash. */
  Party requireOwner() {
    return Roles.requireOwner(context);
  }

  /**
   * Returns the party that two arguments name, which must not be the one that the caller acts for.
   */
  Party getCounterparty(String memberName, String customerName) {
    Party counterparty = arguments.getParty(memberName, customerName);
    if (counterparty.equals(requireOwner())) {
      throw new ContractRejection(
          "argument "
              + memberName
              + " must be another organization than the caller's, or "
              + customerName
              + " another customer");
    }
    return counterparty;
  }

  /** Returns the organization in argument {@code name}, which must not be the caller's. */
  int getCounterpartyId(String name) {
    int counterpartyId = arguments.getOrganizationId(name);
    if (counterpartyId == context.getCaller().organization().id()) {
      throw new ContractRejection(
          "argument " + name + " must be another organization than the caller's");
    }
    return counterpartyId;
  }

  boolean hasPassed(long timeMs) {
    return context.getTimestampMs() >= timeMs;
  }

  /** Like {@link #hasPassed}, but also requires a block time on the same side of {@code timeMs}. */
  boolean bindToSideOf(long timeMs) {
    boolean hasPassed = hasPassed(timeMs);
    context.requireBlockTime(hasPassed ? timeMs : 0, hasPassed ? Long.MAX_VALUE : timeMs - 1);
    return hasPassed;
  }

  /** Rejects from {@code deadlineMs} on, by the caller's timestamp and again by block time. */
  void requireBefore(long deadlineMs, Supplier<String> messagePrefix) {
    if (bindToSideOf(deadlineMs)) {
      throw new ContractRejection(messagePrefix.get() + Instant.ofEpochMilli(deadlineMs));
    }
  }

  /** Rejects before {@code timeMs}, by the caller's timestamp and again by block time. */
  void requirePassed(long timeMs, Supplier<String> messagePrefix) {
    if (!bindToSideOf(timeMs)) {
      throw new ContractRejection(messagePrefix.get() + Instant.ofEpochMilli(timeMs));
    }
  }

  /** Returns this request with arguments that can name a former member. */
  Request withFormerMembers() {
    return new Request(context, new GrainArguments(context, true), state);
  }

  /** Stores a change of a receipt, with the function's memo argument as its note. */
  void putReceiptWithNote(Title.OfReceipt title, Receipt receipt) {
    state.putReceipt(title, receipt, arguments.getMemo());
  }

  /** Lets event filters find the transaction for a customer that no changed record names. */
  void emitCustomerEvent(Party party) {
    // This omits a member itself, and any other text that a record's guards have written.
    if (GrainArguments.isIdentifier(party.customer())) {
      String name = state.getName(party.memberId()) + "/" + party.customer();
      context.emitEvent("customer", ('"' + name + '"').getBytes(UTF_8));
    }
  }

  void returnJson(Consumer<JsonObject> content) {
    context.setReturnValue(JsonObject.encode(content));
  }

  /** Runs an operation that changes nothing. */
  static void run(Consumer<Request> operation, ContractContext context) {
    run(operation, context, true);
  }

  private static void run(Consumer<Request> operation, ContractContext context, boolean isRead) {
    try {
      operation.accept(
          new Request(context, new GrainArguments(context, isRead), new GrainState(context)));
    } catch (ArithmeticException e) {
      throw new ContractRejection("overflow: a weight or an amount does not fit in 64 bits");
    }
  }
}
