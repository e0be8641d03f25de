package org.wuhollow.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.wuhollow.bench.preload.Accounts;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.grain.model.Money;

/**
 * Draws payments and reads of accounts: the customers' if the workload has any, and otherwise the
 * members'. Not thread-safe.
 */
final class PaymentFactory {
  private static final long MAX_MINOR_UNITS = 1_000_000;

  private static final int ATOMIC_OPERATION_COUNT = 10;

  private final Members members;
  private final boolean hasCustomers;
  private final Accounts accounts;
  private final RandomGenerator random;

  PaymentFactory(
      Workload workload, Population population, Accounts memberAccounts, RandomGenerator random) {
    this.random = random;
    members = population.getMembers();
    hasCustomers = workload.customerCount() > 0;
    accounts =
        hasCustomers
            ? population.createCustomerAccounts(workload.customerCount(), workload.accountZipf())
            : memberAccounts;
  }

  /** The payee has another member, and the same bank. */
  Call createPayment(CallKind kind) {
    return createPayment(kind, accounts.drawAccount(random));
  }

  /** One account pays several payees in one transaction. */
  Call createAtomicPayment() {
    int payer = accounts.drawAccount(random);
    List<Call> calls =
        Stream.generate(() -> createPayment(CallKind.ATOMIC_PAYMENT, payer))
            .limit(ATOMIC_OPERATION_COUNT)
            .toList();
    return new Call(
        CallKind.ATOMIC_PAYMENT,
        accounts.getOwner(payer),
        calls.getFirst().arguments(),
        0,
        null,
        calls.stream().flatMap(call -> call.guards().stream()).distinct().toList(),
        null,
        calls.stream().skip(1).map(Call::arguments).toList());
  }

  private Call createPayment(CallKind kind, int payer) {
    int owner = accounts.getOwner(payer);
    int bank = accounts.getBank(payer);
    int recipient = accounts.getOwner(accounts.drawBuyerAccount(random, owner));
    Map<String, String> arguments = new HashMap<>();
    arguments.put("bank", formatId(bank));
    arguments.put("to", formatId(recipient));
    addAccount(arguments, "account", "customer", payer);
    addAccount(
        arguments, "to_account", "to_customer", accounts.drawAccountAt(random, recipient, bank));
    arguments.put(
        "amount",
        kind == CallKind.REJECTED_PAYMENT
            ? GrainRecords.UNCOVERED_AMOUNT
            : new Money(Money.DEFAULT_CURRENCY, random.nextLong(1, MAX_MINOR_UNITS))
                .formatAmount());
    return new Call(kind, owner, arguments, 0, null, List.of(bank, recipient));
  }

  /** The account's owner reads it. */
  Call createAccountRead() {
    int account = accounts.drawAccount(random);
    Map<String, String> arguments = new HashMap<>();
    arguments.put("bank", formatId(accounts.getBank(account)));
    arguments.put("owner", formatId(accounts.getOwner(account)));
    addAccount(arguments, "account", "customer", account);
    return Call.createRead(CallKind.GET_ACCOUNT, accounts.getOwner(account), arguments, 0);
  }

  private void addAccount(
      Map<String, String> arguments,
      String accountParameter,
      String customerParameter,
      int account) {
    if (hasCustomers) {
      arguments.put(accountParameter, GrainRecords.MAIN_ACCOUNT);
      arguments.put(customerParameter, GrainRecords.getCustomerName(account));
    } else {
      arguments.put(accountParameter, GrainRecords.getAccountName(account));
    }
  }

  private String formatId(int organization) {
    return Integer.toString(members.getId(organization));
  }
}
