package org.wuhollow.csv;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.grain.model.Money;

/**
 * Checks that each account covers all new deals of a file together, in any order. A simulation
 * tests only one. Thread-safe.
 */
public final class FundsCheck {
  /** Runs a query of grain. Returns empty if it is rejected, which the simulation reports too. */
  interface Queries {
    Optional<JsonNode> runQuery(String function, Map<String, String> arguments);
  }

  /** {@code description} is the same for every spelling of the account. */
  private record Balance(String description, String currency, BigDecimal amount) {}

  /** The most that a deal has taken from an account, which it reaches in {@code call}. */
  private record Outflow(Balance balance, BigDecimal amount, PlannedDeal.Call call) {}

  private final Queries queries;
  private final String ownerId;
  private final String confinedCustomer;
  private final LoadingCache<Map<String, String>, Optional<Balance>> balancesByArguments =
      CacheBuilder.newBuilder().build(CacheLoader.from(this::fetchBalance));
  private final Map<String, List<Outflow>> outflowsByReference = new ConcurrentHashMap<>();

  /** {@code confinedCustomer} is empty unless the identity is confined. */
  FundsCheck(Queries queries, int ownerId, String confinedCustomer) {
    this.queries = queries;
    this.ownerId = Integer.toString(ownerId);
    this.confinedCustomer = confinedCustomer;
  }

  /**
   * Reads the balances that {@code deal} needs. Call it before the look-up of its reference: a
   * later balance could lack what an earlier run's transaction has paid for this deal meanwhile.
   */
  void addDeal(PlannedDeal deal) {
    Map<String, BigDecimal> netDebits = new HashMap<>();
    Map<String, Outflow> outflows = new HashMap<>();
    for (PlannedDeal.Call call : deal.calls()) {
      Balance debited = findDebitedBalance(call).orElse(null);
      if (debited == null) {
        continue;
      }
      BigDecimal amount = new BigDecimal(call.arguments().get(getAmountColumn(call)));
      var outflow =
          new Outflow(
              debited, netDebits.merge(debited.description(), amount, BigDecimal::add), call);
      if (outflow.amount().signum() > 0) {
        outflows.merge(
            debited.description(),
            outflow,
            (earlier, later) -> later.amount().compareTo(earlier.amount()) > 0 ? later : earlier);
      }
      // Only a later row of the same deal is sure to find this credit.
      if (!call.equals(deal.calls().getLast())) {
        findCreditedBalance(call)
            .ifPresent(
                credited ->
                    netDebits.merge(credited.description(), amount.negate(), BigDecimal::add));
      }
    }
    outflowsByReference.put(deal.reference(), List.copyOf(outflows.values()));
  }

  /**
   * Returns an error for each account, at the first row of {@code newDeals} that it cannot cover.
   */
  public List<RowError> findErrors(List<PlannedDeal> newDeals) {
    List<Outflow> outflows =
        newDeals.stream()
            .flatMap(deal -> outflowsByReference.getOrDefault(deal.reference(), List.of()).stream())
            .toList();
    Map<String, BigDecimal> totals = new HashMap<>();
    List<Outflow> firstUncovered = new ArrayList<>();
    Set<String> shortAccounts = new HashSet<>();
    for (Outflow outflow : outflows) {
      Balance balance = outflow.balance();
      if (totals
                  .merge(balance.description(), outflow.amount(), BigDecimal::add)
                  .compareTo(balance.amount())
              > 0
          && shortAccounts.add(balance.description())) {
        firstUncovered.add(outflow);
      }
    }
    return firstUncovered.stream()
        .map(
            outflow ->
                createError(
                    outflow, totals.getOrDefault(outflow.balance().description(), BigDecimal.ZERO)))
        .toList();
  }

  private static RowError createError(Outflow outflow, BigDecimal total) {
    Balance balance = outflow.balance();
    return new RowError(
        outflow.call().rowNumber(),
        getAmountColumn(outflow.call()),
        "insufficient funds from this row on: the new rows take %s %s from %s, which holds %s; nothing was imported"
            .formatted(
                DealPlan.padDecimals(balance.currency(), total).toPlainString(),
                balance.currency(),
                balance.description(),
                balance.amount().toPlainString()));
  }

  private Optional<Balance> findDebitedBalance(PlannedDeal.Call call) {
    Map<String, String> arguments = call.arguments();
    if (!Set.of("transfer_cash", "withdraw_cash", "settle_trade").contains(call.function())
        || !arguments.containsKey(getAmountColumn(call))) {
      return Optional.empty();
    }
    return Optional.ofNullable(arguments.get("bank"))
        .or(() -> findOfferBank(arguments))
        .flatMap(
            bank ->
                findBalance(
                    call,
                    bank,
                    ownerId,
                    arguments.getOrDefault("customer", confinedCustomer),
                    arguments.getOrDefault("account", "")));
  }

  private Optional<Balance> findCreditedBalance(PlannedDeal.Call call) {
    Map<String, String> arguments = call.arguments();
    return call.function().equals("transfer_cash")
        ? findBalance(
            call,
            arguments.getOrDefault("to_bank", arguments.getOrDefault("bank", "")),
            arguments.getOrDefault("to", ""),
            arguments.getOrDefault("to_customer", ""),
            arguments.getOrDefault("to_account", ""))
        : Optional.empty();
  }

  private Optional<String> findOfferBank(Map<String, String> arguments) {
    return queries
        .runQuery(
            "get_receipt",
            Map.of(
                "warehouse",
                arguments.getOrDefault("warehouse", ""),
                "serial",
                arguments.getOrDefault("serial", "")))
        .map(receipt -> receipt.at("/offer/bank").textValue());
  }

  private Optional<Balance> findBalance(
      PlannedDeal.Call call, String bank, String owner, String customer, String account) {
    Map<String, String> arguments =
        new HashMap<>(
            Map.of(
                "bank",
                bank,
                "owner",
                owner,
                "customer",
                customer,
                "account",
                account,
                "currency",
                call.arguments().getOrDefault("currency", Money.DEFAULT_CURRENCY)));
    arguments.values().removeIf(String::isEmpty);
    try {
      return balancesByArguments.getUnchecked(arguments);
    } catch (UncheckedExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private Optional<Balance> fetchBalance(Map<String, String> arguments) {
    return queries
        .runQuery("get_account", arguments)
        .filter(account -> account.path("balance").isTextual())
        .map(
            account ->
                new Balance(
                    describeAccount(account),
                    account.path("currency").asText(),
                    new BigDecimal(account.path("balance").asText())));
  }

  private static String describeAccount(JsonNode account) {
    return "the %s account %s of %s%s at %s"
        .formatted(
            account.path("currency").asText(),
            account.path("account").asText(),
            account.path("owner").asText(),
            account.has("customer") ? "/" + account.path("customer").asText() : "",
            account.path("bank").asText());
  }

  private static String getAmountColumn(PlannedDeal.Call call) {
    return call.function().equals("settle_trade") ? "price" : "amount";
  }
}
