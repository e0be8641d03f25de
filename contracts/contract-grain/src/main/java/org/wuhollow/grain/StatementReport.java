package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.report.Posting;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Party;

/** An account's postings in a period, with the running balance. */
final class StatementReport {
  private enum Order {
    OLDEST,
    NEWEST
  }

  /** The arguments that name what a payment is for, apart from a receipt. */
  private static final List<String> SUBJECT_ARGUMENTS =
      List.of("loan", "credit", "withdrawal", "reversal");

  private StatementReport() {}

  static void listPostings(Request request, ReportSource source, JsonObject json) {
    Account account = getReadableAccount(request);
    String key = account.buildKey();
    long startMs =
        ReportArguments.findDay(request, "from").map(day -> Math.max(0, day.startMs())).orElse(0L);
    long endMs =
        ReportArguments.findDay(request, "to")
            .map(day -> Math.max(0, day.endMs()))
            .orElse(Long.MAX_VALUE);
    if (endMs <= startMs) {
      throw new ContractRejection("argument to must not be before argument from, or before 1970");
    }
    boolean isNewestFirst =
        ReportArguments.findConstant(request, "order", Order.class)
            .equals(Optional.of(Order.NEWEST));
    var writer = new RecordJson(request.state(), json);
    writer.writeAccountName(account);
    json.putText("currency", account.currency());
    // An account is empty until it is opened.
    writer.writeAmount(
        "opening_balance",
        account.currency(),
        source.findBalanceBefore(key, startMs).or(() -> Optional.of(BigInteger.ZERO)));
    writer.writeAmount(
        "closing_balance",
        account.currency(),
        source.findBalanceBefore(key, endMs).or(() -> Optional.of(BigInteger.ZERO)));
    json.putRows(
        source,
        source.listPostings(key, startMs, endMs, isNewestFirst),
        (posting, row) -> writePosting(request.state(), account.currency(), posting, row));
  }

  private static Account getReadableAccount(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    int ownerId = arguments.getOrganizationId("owner");
    Account account =
        arguments.getAccount(
            arguments.getOrganizationId("bank"),
            new Party(ownerId, CustomerScope.parseCustomer(request, ownerId).customer()));
    var unused = state.getValue(account.buildKey(), () -> state.describeAccount(account));
    if (state.getSecretReader(account.getOwner()).findBalance(account.buildKey()).isEmpty()) {
      throw new ContractRejection(
          "only its owner and its bank can read the statement of "
              + state.describeAccount(account));
    }
    return account;
  }

  private static void writePosting(
      GrainState state, String currency, Posting posting, JsonObject json) {
    var writer = new RecordJson(state, json);
    ReceiptReports.writeOrigin(state, posting.origin(), json);
    writer.writeAmount("amount", currency, Optional.of(posting.units()));
    writer.writeAmount("balance", currency, Optional.of(posting.balance()));
    json.putText("currency", currency);
    findCounterparty(posting)
        .ifPresent(
            other -> {
              writer.writeOrganization("counterparty", other.ownerId());
              json.putNonEmptyText("counterparty_customer", other.customer());
              writer.writeOrganization("counterparty_bank", other.bankId());
              json.putText("counterparty_account", other.name());
            });
    Map<String, @Nullable String> arguments = posting.origin().arguments();
    json.putNonEmptyText("memo", Objects.requireNonNullElse(arguments.get("memo"), ""));
    json.putNonEmptyText("subject", describeSubject(arguments));
  }

  /**
   * A payment between two banks passes through their accounts, so the far end is the counterparty.
   */
  private static Optional<Account> findCounterparty(Posting posting) {
    if (posting.units().signum() == 0) {
      // Without a sign, either end can be the account itself.
      return Optional.empty();
    }
    List<String> keys =
        posting.units().signum() < 0 ? posting.creditedKeys().reversed() : posting.debitedKeys();
    try {
      return keys.stream().findFirst().map(Account::parseKey);
    } catch (IllegalArgumentException unused) {
      // The guards of another key can pay from it, which must not fail the payee's statement.
      return Optional.empty();
    }
  }

  private static String describeSubject(Map<String, @Nullable String> arguments) {
    if (arguments.get("serial") != null) {
      return "receipt " + arguments.get("warehouse") + "/" + arguments.get("serial");
    }
    return SUBJECT_ARGUMENTS.stream()
        .filter(name -> arguments.get(name) != null)
        .map(name -> name + " " + arguments.get(name))
        .findFirst()
        .orElse("");
  }
}
