package org.wuhollow.bench.preload;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.wuhollow.bench.sampling.Seeds;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.grain.model.Commodity;

/**
 * Derives every preloaded record from the plan, in any order and on any thread. The receipt in slot
 * s belongs to balance s mod balanceCount, and balance b to warehouse b mod the warehouse count.
 */
public final class Population {
  private static final List<Commodity> COMMODITIES =
      List.of(Commodity.CORN, Commodity.SOYBEANS, Commodity.WHEAT);
  private static final int MIN_BALANCE_COUNT = 300;
  private static final double OFFERED_SHARE = 0.05;
  private static final double PLEDGED_SHARE = 0.03;

  /** A truckload, in thousandths of a pound. */
  private static final int MIN_QUANTITY = 40_000_000;

  public static final int MAX_QUANTITY = 56_000_000;

  /** The sellerAccount is meaningful only if the receipt is offered. */
  public record InitialReceipt(ReceiptState state, int sellerAccount) {}

  private final PreloadPlan plan;
  private final Members members;
  private final Accounts accounts;
  private final WeightedSampler holders;
  private final WeightedSampler banks;

  public Population(PreloadPlan plan, Members members) {
    this.plan = plan;
    this.members = members;
    accounts = new Accounts(members, plan.accountCount(), plan.accountCount(), plan.accountZipf());
    holders = members.createHolderSampler(plan.organizationZipf(), Members.MAX_COUNT);
    banks = members.createBankSampler(plan.organizationZipf());
  }

  /** Plans keyCount keys, or more if the other records would leave under half for receipts. */
  public static Population planPopulation(Workload workload, int keyCount, Members members) {
    int minBalanceCount = Math.max(MIN_BALANCE_COUNT, members.warehouses.length);
    int balanceCount = Math.max(workload.hot().keyCount(), minBalanceCount);
    int accountCount = Math.max(2, workload.accountCount());
    int clientCount = Math.max(members.getCount(), workload.clientCount());
    int otherCount =
        countSites(balanceCount, members)
            + balanceCount
            + accountCount
            + clientCount
            + workload.customerCount()
            + countBankKeys(workload.needsBankAccounts(), members);
    int receiptCount = Math.max(keyCount - otherCount, Math.max(keyCount / 2, balanceCount));
    var plan =
        new PreloadPlan(
            PreloadPlan.FORMAT_VERSION,
            workload.seed(),
            receiptCount,
            balanceCount,
            accountCount,
            clientCount,
            workload.accountZipf(),
            workload.organizationZipf(),
            workload.customerCount(),
            workload.needsBankAccounts());
    return new Population(plan, members);
  }

  /** Each bank has an account at every bank, and a correspondent agreement for every other one. */
  private static int countBankKeys(boolean hasBankAccounts, Members members) {
    return hasBankAccounts ? members.banks.length * (2 * members.banks.length - 1) : 0;
  }

  private static int countSites(int balanceCount, Members members) {
    int warehouseCount = members.warehouses.length;
    int roundSize = warehouseCount * COMMODITIES.size();
    return balanceCount / roundSize * warehouseCount
        + Math.min(warehouseCount, balanceCount % roundSize);
  }

  public PreloadPlan getPlan() {
    return plan;
  }

  public Members getMembers() {
    return members;
  }

  /** Assigns each customer's account, of which the first {@code activeCount} are drawn. */
  public Accounts createCustomerAccounts(int activeCount, double zipf) {
    return new Accounts(members, plan.customerCount(), activeCount, zipf);
  }

  Accounts getAccounts() {
    return accounts;
  }

  public long getKeyCount() {
    return (long) plan.receiptCount()
        + countSites(plan.balanceCount(), members)
        + plan.balanceCount()
        + plan.accountCount()
        + plan.clientCount()
        + plan.customerCount()
        + countBankKeys(plan.hasBankAccounts(), members);
  }

  public int getBalance(int slot) {
    return slot % plan.balanceCount();
  }

  /** Returns the number of slots that belong to the balance. */
  public int countSlots(int balance) {
    return Math.ceilDiv(plan.receiptCount() - balance, plan.balanceCount());
  }

  public int getWarehouse(int balance) {
    return members.warehouses[balance % members.warehouses.length];
  }

  public String getSite(int balance) {
    return "s" + balance / members.warehouses.length / COMMODITIES.size();
  }

  public Commodity getCommodity(int balance) {
    return COMMODITIES.get(balance / members.warehouses.length % COMMODITIES.size());
  }

  public int drawBalanceOfSameCommodity(RandomGenerator random, int balance) {
    while (true) {
      int other = random.nextInt(plan.balanceCount());
      if (getCommodity(other).equals(getCommodity(balance))) {
        return other;
      }
    }
  }

  /** Returns the first balance of each site. */
  IntStream listSiteBalances() {
    return IntStream.range(0, plan.balanceCount())
        .filter(balance -> getCommodity(balance).equals(COMMODITIES.getFirst()));
  }

  IntStream listBalancesOfSite(int warehouse, int siteNumber) {
    int position = Arrays.binarySearch(members.warehouses, warehouse);
    long firstRound = (long) siteNumber * COMMODITIES.size();
    return LongStream.range(firstRound, firstRound + COMMODITIES.size())
        .map(round -> round * members.warehouses.length + position)
        .filter(balance -> position >= 0 && balance < plan.balanceCount())
        .mapToInt(Math::toIntExact);
  }

  /** Returns the total quantity of the balance's preloaded receipts. */
  public long computeOpeningStock(int balance) {
    long stock = 0;
    for (int slot = balance; slot < plan.receiptCount(); slot += plan.balanceCount()) {
      stock += drawQuantity(Seeds.createRandom(plan.seed(), slot));
    }
    return stock;
  }

  public static int drawQuantity(RandomGenerator random) {
    return random.nextInt(MIN_QUANTITY, MAX_QUANTITY);
  }

  /** Returns the price of every offer in the slot, so that a buyer need not be told. */
  public long computePrice(int slot) {
    return Seeds.createRandom(~plan.seed(), slot).nextLong(300_000, 1_200_000);
  }

  public InitialReceipt deriveReceipt(int slot) {
    SplittableRandom random = Seeds.createRandom(plan.seed(), slot);
    int quantity = drawQuantity(random);
    int holder = holders.drawValue(random);
    ReceiptState state = ReceiptState.createFree(holder, 0, quantity);
    double selector = random.nextDouble();
    if (selector < PLEDGED_SHARE) {
      return new InitialReceipt(state.pledgeTo(banks.drawOtherValue(random, holder)), 0);
    }
    if (selector < PLEDGED_SHARE + OFFERED_SHARE && accounts.isOwner(holder)) {
      int buyerAccount = accounts.drawBuyerAccount(random, holder);
      int bank = accounts.getBank(buyerAccount);
      return new InitialReceipt(
          state.offerTo(accounts.getOwner(buyerAccount), bank),
          accounts.drawAccountAt(random, holder, bank));
    }
    return new InitialReceipt(state, 0);
  }
}
