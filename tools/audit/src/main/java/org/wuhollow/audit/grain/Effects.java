package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.secret.SecretOpener;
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

  /**
   * One party's accounts in one currency at one bank. A change counts multiples of {@code unit}, so
   * that it needs no decryption.
   */
  record CashPosition(int bankId, Party owner, String currency, Amount unit) {}

  private static final List<String> AGREEMENT_KEY_PREFIXES =
      List.of("loan", "credit", "presentation", "dispute", "arbitration", "ruling");
  private static final Amount MINOR_UNIT = new Amount.Public(1);

  final Proposal proposal;
  final Result result;
  final FunctionDefinition function;
  final SecretOpener opener;
  private final List<Organization> members;
  private final StateView stateAfter;
  private final boolean isVersionOne;
  private final boolean hasDisputes;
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
      boolean hasDisputes,
      StateView stateAfter,
      SecretOpener opener) {
    this.opener = opener;
    this.isVersionOne = isVersionOne;
    this.hasDisputes = hasDisputes;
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
      case "account" -> addDelta(cashDeltas, parsePosition(segments), computeIntegerDelta(change));
      case "balance" ->
          addDelta(stockDeltas, key.substring("balance/".length()), computeIntegerDelta(change));
      case "receipt", "shipment" -> addTitleChange(change);
      default -> otherChanges.add(change);
    }
  }

  void addPayment(Secrets.Payment payment) {
    for (Secrets.Leg leg : payment.legs()) {
      List<String> segments = List.of(leg.accountKey().toStringUtf8().split("/", -1));
      require(segments.getFirst().equals("account"), "a payment has a leg that is no account");
      CashPosition position = parsePosition(segments);
      addCash(
          cashDeltas,
          position.bankId,
          position.owner,
          new GrainRecords.SecretMoney(position.currency, payment.amount()),
          leg.isDebit() ? -1 : 1);
    }
  }

  /** Returns whether version 1 of the contract ran, to which fewer rules apply. */
  boolean isVersionOne() {
    return isVersionOne;
  }

  /** Returns whether version 4 of the contract, or a later one, ran. */
  boolean hasDisputes() {
    return hasDisputes;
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

  /** A confined identity omits the argument customer, so only a given one is compared. */
  boolean actsFor(Party party) {
    return party.memberId() == proposal.organizationId()
        && findArgument("customer").orElse(party.customer()).equals(party.customer());
  }

  /** Returns the member that an argument names, by name or by ID. */
  int getArgumentMemberId(String name) {
    String text = findArgument(name).orElse("");
    return members.stream()
        .filter(member -> member.getName().equals(text))
        .map(Organization::getId)
        .findFirst()
        .orElseGet(() -> Integer.parseInt(text));
  }

  Party getArgumentParty(String memberName, String customerName) {
    return new Party(getArgumentMemberId(memberName), findArgument(customerName).orElse(""));
  }

  /** Returns the account of {@code owner} that the arguments currency and account name. */
  AccountName getArgumentAccount(int bankId, Party owner) {
    return new AccountName(
        bankId,
        owner,
        findArgument("currency").orElse("USD").toUpperCase(Locale.ROOT),
        findArgument("account").orElse(""));
  }

  /** Checks that the cash changes are exactly one payment between two owners at a bank. */
  void requirePayment(
      int bankId, Party payer, Party payee, GrainRecords.SecretMoney amount, String message) {
    requirePayment(bankId, payer, bankId, payee, amount, message);
  }

  /** Checks that the cash changes are exactly {@code sign} times {@code amount} for one owner. */
  void requireExternalPayment(
      int bankId, Party owner, GrainRecords.SecretMoney amount, int sign, String message) {
    Map<CashPosition, Long> expected = new HashMap<>();
    addCash(expected, bankId, owner, amount, sign);
    require(cashDeltas.equals(expected), message);
  }

  /** Checks the name of an account that a payment changes. Earlier versions made no payments. */
  void requireLeg(AccountName account, int sign) {
    String key = account.buildKey("account");
    ByteString accountKey = ByteString.copyFromUtf8(key);
    List<Secrets.Payment> payments = result.secrets().payments();
    if (!payments.isEmpty()
        && payments.stream()
            .flatMap(payment -> payment.legs().stream())
            .noneMatch(leg -> leg.accountKey().equals(accountKey) && leg.isDebit() == (sign < 0))) {
      throw new BadDataException("it does not " + (sign < 0 ? "debit " : "credit ") + key);
    }
  }

  /** Returns an encrypted argument, after checking that exactly {@code readerIds} can read it. */
  Optional<Amount> findSecretArgument(String name, Integer... readerIds) {
    Optional<Amount> argument =
        result
            .secrets()
            .findArgument(function.getParameterNamesList().indexOf(name))
            .map(Amount.class::cast);
    argument.ifPresent(value -> requireReaders(value, readerIds));
    return argument;
  }

  /** {@code readerIds} may repeat an ID. */
  static void requireReaders(Amount amount, Integer... readerIds) {
    require(
        amount instanceof SecretValue value
            && value.isAmount()
            && value.listReaderIds().equals(Stream.of(readerIds).distinct().sorted().toList()),
        "an amount is not encrypted for exactly its parties");
  }

  /**
   * Between two banks, the payer's bank receives at itself and pays from its account at the other.
   */
  void requirePayment(
      int payerBankId,
      Party payer,
      int payeeBankId,
      Party payee,
      GrainRecords.SecretMoney amount,
      String message) {
    Map<CashPosition, Long> expected = new HashMap<>();
    addCash(expected, payerBankId, payer, amount, -1);
    if (payerBankId != payeeBankId) {
      addCash(expected, payerBankId, Party.ofMember(payerBankId), amount, 1);
      addCash(expected, payeeBankId, Party.ofMember(payerBankId), amount, -1);
    }
    addCash(expected, payeeBankId, payee, amount, 1);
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
      for (String prefix : AGREEMENT_KEY_PREFIXES) {
        if (key.startsWith(prefix)) {
          return true;
        }
      }
      accountCount += key.startsWith("account") ? 1 : 0;
    }
    return accountCount > 2;
  }

  int getMemberCount() {
    return members.size();
  }

  boolean isMember(int organizationId) {
    return members.stream().anyMatch(member -> member.getId() == organizationId);
  }

  boolean hasRole(int organizationId, String role) {
    return members.stream()
        .anyMatch(
            member -> member.getId() == organizationId && member.getRolesList().contains(role));
  }

  private static void addCash(
      Map<CashPosition, Long> deltas,
      int bankId,
      Party owner,
      GrainRecords.SecretMoney money,
      int sign) {
    switch (money.amount()) {
      case Amount.Public(long units) ->
          addDelta(
              deltas, new CashPosition(bankId, owner, money.currency(), MINOR_UNIT), sign * units);
      case Amount.Malformed _ -> throw new BadDataException("a stored secret is malformed");
      case SecretValue secret ->
          addDelta(deltas, new CashPosition(bankId, owner, money.currency(), secret), sign);
    }
  }

  private static CashPosition parsePosition(List<String> segments) {
    AccountName account = AccountName.parseSegments(segments);
    return new CashPosition(account.bankId(), account.owner(), account.currency(), MINOR_UNIT);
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
