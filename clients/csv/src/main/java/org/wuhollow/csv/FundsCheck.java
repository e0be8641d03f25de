package org.wuhollow.csv;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.UncheckedExecutionException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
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
  private record Balance(
      String description, String bank, String owner, String currency, BigDecimal amount) {}

  /** A debit of an account, or if {@code amount} is negative a credit. */
  private record Leg(Balance balance, BigDecimal amount) {}

  /**
   * What a deal takes from an account.
   *
   * @param peak the most at any step, which it reaches in {@code call}
   */
  private record Outflow(Balance balance, BigDecimal net, BigDecimal peak, PlannedDeal.Call call) {
    Outflow append(Outflow next) {
      BigDecimal nextPeak = net.add(next.peak);
      return new Outflow(
          balance,
          net.add(next.net),
          peak.max(nextPeak),
          nextPeak.compareTo(peak) > 0 ? next.call : call);
    }
  }

  /** What deals need in their worst order: all they keep, and the most that one of them returns. */
  private record Need(BigDecimal kept, BigDecimal returned) {
    static Need of(Outflow outflow) {
      BigDecimal kept = outflow.net().max(BigDecimal.ZERO);
      return new Need(kept, outflow.peak().subtract(kept).max(BigDecimal.ZERO));
    }

    Need add(Need other) {
      return new Need(kept.add(other.kept), returned.max(other.returned));
    }

    BigDecimal computeTotal() {
      return kept.add(returned);
    }
  }

  private final Queries queries;

  /** Keeps a failure too, or each waiting row would repeat the report in turn. */
  private final Supplier<CompletableFuture<List<JsonNode>>> correspondents;

  private final String ownerId;
  private final String confinedCustomer;
  private final LoadingCache<Map<String, String>, Optional<Balance>> balancesByArguments =
      CacheBuilder.newBuilder().build(CacheLoader.from(this::fetchBalance));
  private final Map<String, List<Outflow>> outflowsByReference = new ConcurrentHashMap<>();

  /**
   * @param correspondents returns the rows of that report for the member, which only a bank needs
   * @param confinedCustomer empty unless the identity is confined
   */
  FundsCheck(
      Queries queries,
      Supplier<List<JsonNode>> correspondents,
      int ownerId,
      String confinedCustomer) {
    this.correspondents =
        Suppliers.memoize(() -> CompletableFuture.supplyAsync(correspondents, Runnable::run))::get;
    this.queries = queries;
    this.ownerId = Integer.toString(ownerId);
    this.confinedCustomer = confinedCustomer;
  }

  /**
   * Reads the balances that {@code deal} needs. Call it before the look-up of its reference: a
   * later balance could lack what an earlier run's transaction has paid for this deal meanwhile.
   */
  void addDeal(PlannedDeal deal) {
    Map<String, Outflow> outflows = new HashMap<>();
    for (PlannedDeal.Call call : deal.calls()) {
      for (Leg leg : listLegs(call, deal.calls().size() > 1)) {
        outflows.merge(
            leg.balance().description(),
            new Outflow(leg.balance(), leg.amount(), leg.amount(), call),
            Outflow::append);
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
    Map<String, Need> needs = new HashMap<>();
    Map<String, Outflow> firstUncovered = new LinkedHashMap<>();
    for (Outflow outflow : outflows) {
      Balance balance = outflow.balance();
      if (needs
              .merge(balance.description(), Need.of(outflow), Need::add)
              .computeTotal()
              .compareTo(balance.amount())
          > 0) {
        firstUncovered.putIfAbsent(balance.description(), outflow);
      }
    }
    return firstUncovered.entrySet().stream()
        .map(
            entry ->
                createError(
                    entry.getValue(),
                    Objects.requireNonNull(needs.get(entry.getKey())).computeTotal()))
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

  /** Returns those of readable accounts, in the order of the contract. */
  private List<Leg> listLegs(PlannedDeal.Call call, boolean includesPayee) {
    Balance payer = findDebitedBalance(call).orElse(null);
    if (payer == null) {
      return List.of();
    }
    BigDecimal amount = new BigDecimal(call.arguments().get(getAmountColumn(call)));
    List<Leg> legs = new ArrayList<>(List.of(new Leg(payer, amount)));
    findCorrespondent(call, payer)
        .ifPresent(
            agreement -> {
              findBalance(
                      call, payer.bank(), payer.bank(), "", agreement.path("bank_account").asText())
                  .ifPresent(balance -> legs.add(new Leg(balance, amount.negate())));
              findBalance(
                      call,
                      agreement.path("correspondent").asText(),
                      payer.bank(),
                      "",
                      agreement.path("account").asText())
                  .ifPresent(balance -> legs.add(new Leg(balance, amount)));
            });
    if (includesPayee) {
      findCreditedBalance(call).ifPresent(balance -> legs.add(new Leg(balance, amount.negate())));
    }
    return legs;
  }

  /** Only the two banks can read the accounts of their agreement. */
  private Optional<JsonNode> findCorrespondent(PlannedDeal.Call call, Balance payer) {
    boolean isPayersBank = payer.bank().equals(payer.owner());
    Optional<String> payeeBank =
        call.function().equals("settle_trade")
            ? findOfferBank(call.arguments())
            : Optional.ofNullable(call.arguments().get("to_bank"));
    return payeeBank
        .filter(
            bank ->
                confinedCustomer.isEmpty()
                    && !bank.equals(payer.bank())
                    && (isPayersBank || bank.equals(payer.owner())))
        .flatMap(
            bank ->
                listCorrespondents().stream()
                    .filter(
                        row ->
                            row.path("bank").asText().equals(payer.bank())
                                && row.path("correspondent").asText().equals(bank)
                                && row.path("currency").asText().equals(payer.currency()))
                    .findFirst());
  }

  private List<JsonNode> listCorrespondents() {
    try {
      return correspondents.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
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
                    account.path("bank").asText(),
                    account.path("owner").asText(),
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
