package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Organization;

/** The changes of one valid grain transaction, decoded and summed. */
final class Effects {
  /** A change with its key's segments. No grain operation deletes a key. */
  record Change(String key, List<String> segments, @Nullable StateValue before, StateValue after) {
    String getKeyType() {
      return segments.getFirst();
    }

    int getOrganizationId(int segmentIndex) {
      return Integer.parseInt(segments.get(segmentIndex));
    }

    /** Returns whether only the byte after the format version changes, which holds a status. */
    boolean changesOnlyStatus() {
      return before != null
          && ByteString.copyFrom(before.value())
              .substring(2)
              .equals(ByteString.copyFrom(after.value()).substring(2));
    }
  }

  /** The change of a receipt or a bill of lading. */
  record TitleChange(Change change, GrainRecords.@Nullable Title before, GrainRecords.Title after) {
    boolean isReceipt() {
      return change.getKeyType().equals("receipt");
    }
  }

  /** One owner's accounts in one currency at one bank. */
  record CashPosition(int bankId, int ownerId, String currency) {}

  final Proposal proposal;
  final Result result;
  final FunctionDefinition function;
  private final List<Organization> members;
  private final StateView stateAfter;
  private final boolean isVersionOne;
  final List<TitleChange> titleChanges = new ArrayList<>();
  final List<Change> otherChanges = new ArrayList<>();

  // The three maps hold no zero sums. Stock is named <warehouse>/<site>/<commodity>.
  final Map<CashPosition, Long> cashDeltas = new HashMap<>();
  final Map<String, Long> stockDeltas = new HashMap<>();
  final Map<String, Long> liveQuantityDeltas = new HashMap<>();

  Effects(
      Proposal proposal,
      Result result,
      FunctionDefinition function,
      List<Organization> members,
      boolean isVersionOne,
      StateView stateAfter) {
    this.isVersionOne = isVersionOne;
    this.members = members;
    this.stateAfter = stateAfter;
    this.proposal = proposal;
    this.result = result;
    this.function = function;
  }

  static <K> void addDelta(Map<K, Long> deltas, K name, long delta) {
    if (deltas.merge(name, delta, Math::addExact) == 0) {
      deltas.remove(name);
    }
  }

  void addChange(String key, @Nullable StateValue before, @Nullable StateValue after) {
    if (after == null) {
      throw new BadDataException("it is deleted");
    }
    Change change = new Change(key, List.of(key.split("/", -1)), before, after);
    List<String> segments = change.segments;
    switch (change.getKeyType()) {
      case "account" -> {
        require(segments.size() == 5, "its key is malformed");
        CashPosition position =
            new CashPosition(
                Integer.parseInt(segments.get(1)),
                Integer.parseInt(segments.get(2)),
                segments.get(3));
        addDelta(cashDeltas, position, computeIntegerDelta(change));
      }
      case "balance" ->
          addDelta(stockDeltas, key.substring("balance/".length()), computeIntegerDelta(change));
      case "receipt", "shipment" -> addTitleChange(change);
      default -> otherChanges.add(change);
    }
  }

  /** Returns whether version 1 of the contract ran, to which fewer rules apply. */
  boolean isVersionOne() {
    return isVersionOne;
  }

  /** Returns the change of a key of this type. A transaction changes at most one. */
  Optional<Change> findChange(String keyType) {
    Change found = null;
    for (Change change : otherChanges) {
      if (change.getKeyType().equals(keyType)) {
        require(found == null, "it changes several records of one type");
        found = change;
      }
    }
    return Optional.ofNullable(found);
  }

  boolean isFunction(String... names) {
    return Arrays.asList(names).contains(function.getName());
  }

  Optional<String> findArgument(String name) {
    return proposal.findArgument(function, name);
  }

  /** Checks that the cash changes are exactly one payment between two owners at a bank. */
  void requirePayment(
      int bankId, int payerId, int payeeId, GrainRecords.Money amount, String message) {
    requirePayment(bankId, payerId, bankId, payeeId, amount, message);
  }

  /**
   * Between two banks, the payer's bank receives at itself and pays from its account at the other.
   */
  void requirePayment(
      int payerBankId,
      int payerId,
      int payeeBankId,
      int payeeId,
      GrainRecords.Money amount,
      String message) {
    Map<CashPosition, Long> expected = new HashMap<>();
    addDelta(
        expected, new CashPosition(payerBankId, payerId, amount.currency()), -amount.minorUnits());
    if (payerBankId != payeeBankId) {
      addDelta(
          expected,
          new CashPosition(payerBankId, payerBankId, amount.currency()),
          amount.minorUnits());
      addDelta(
          expected,
          new CashPosition(payeeBankId, payerBankId, amount.currency()),
          -amount.minorUnits());
    }
    addDelta(
        expected, new CashPosition(payeeBankId, payeeId, amount.currency()), amount.minorUnits());
    require(cashDeltas.equals(expected), message);
  }

  /** Returns a record as the transaction left it. Only {@link #needsState} makes it readable. */
  StateValue getRecord(String key) {
    StateValue value = findRecord(key);
    if (value == null) {
      throw new BadDataException(key + " does not exist");
    }
    return value;
  }

  @Nullable StateValue findRecord(String key) {
    return stateAfter.get(proposal.contractId(), key.getBytes(UTF_8));
  }

  /**
   * Returns whether the checks read unchanged records: of a loan, a credit, or a payment between
   * banks.
   */
  static boolean needsState(List<AppliedChange> changes) {
    int accountCount = 0;
    for (AppliedChange change : changes) {
      String key = new String(change.key(), UTF_8);
      if (key.startsWith("loan") || key.startsWith("credit")) {
        return true;
      }
      accountCount += key.startsWith("account/") ? 1 : 0;
    }
    return accountCount > 2;
  }

  boolean isMember(int organizationId) {
    return members.stream().anyMatch(member -> member.getId() == organizationId);
  }

  boolean hasRole(int organizationId, String role) {
    return members.stream()
        .anyMatch(
            member -> member.getId() == organizationId && member.getRolesList().contains(role));
  }

  private void addTitleChange(Change change) {
    boolean isReceipt = change.getKeyType().equals("receipt");
    GrainRecords.Title before =
        change.before == null ? null : GrainRecords.decodeTitle(change.before, isReceipt);
    GrainRecords.Title after = GrainRecords.decodeTitle(change.after, isReceipt);
    titleChanges.add(new TitleChange(change, before, after));
    long delta = after.getLiveQuantity() - (before == null ? 0 : before.getLiveQuantity());
    if (isReceipt && delta != 0) {
      addDelta(liveQuantityDeltas, after.goods().buildStockName(change.segments.get(1)), delta);
    }
  }

  private static long computeIntegerDelta(Change change) {
    long after = GrainRecords.decodeInteger(change.after);
    require(after >= 0, "it is negative");
    return Math.subtractExact(
        after, change.before == null ? 0 : GrainRecords.decodeInteger(change.before));
  }
}
