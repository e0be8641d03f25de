package org.wuhollow.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.wuhollow.bench.preload.Accounts;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.ReceiptState.Status;
import org.wuhollow.bench.preload.Serials;
import org.wuhollow.bench.sampling.MemoSampler;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.sampling.ZipfSampler;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.grain.model.Weights;

/** Draws the arguments of a call, and predicts the receipt's state after it. Not thread-safe. */
final class CallFactory {
  private static final String RANGE_ROW_LIMIT = "1000";
  private static final int TARE = 26_480_000;

  /** A split or a redemption takes at most this fraction, so a popular slot lasts a long run. */
  private static final int PART_DIVISOR = 64;

  private final GrainRecords records;
  private final Population population;
  private final Members members;
  private final Serials serials;
  private final ReceiptTable table;
  private final Accounts accounts;
  private final StockEstimates stocks;
  private final RandomGenerator random;
  private final WeightedSampler holders;
  private final WeightedSampler banks;
  private final MemoSampler memos;
  private final double organizationZipf;
  private final double crossBankFraction;

  CallFactory(
      Workload workload,
      GrainRecords records,
      ReceiptTable table,
      Accounts accounts,
      StockEstimates stocks,
      RandomGenerator random) {
    this.records = records;
    this.table = table;
    this.accounts = accounts;
    this.stocks = stocks;
    this.random = random;
    population = records.getPopulation();
    members = population.getMembers();
    serials = records.getSerials();
    organizationZipf = workload.organizationZipf();
    crossBankFraction = workload.crossBankFraction();
    holders = members.createHolderSampler(organizationZipf, Members.MAX_COUNT);
    banks = members.createBankSampler(organizationZipf);
    memos = new MemoSampler(workload.memoBytes(), GrainRecords.MAX_MEMO_BYTES);
  }

  /** The slot's receipt must have the status that the kind requires. */
  Call createReceiptCall(CallKind kind, int slot) {
    ReceiptState state = table.getState(slot);
    if (kind == CallKind.SPLIT_RECEIPT
        && (state.quantity() < 2 || state.generation() == serials.getMaxGeneration())) {
      return createReceiptCall(CallKind.TRANSFER_RECEIPT, slot);
    }
    if (kind == CallKind.SETTLE_TRADE || kind == CallKind.CROSS_BANK_SETTLEMENT) {
      return createSettlement(slot, state);
    }
    Map<String, String> arguments = nameReceipt(slot, "serial");
    addMemo(arguments);
    ReceiptState next =
        switch (kind) {
          case TRANSFER_RECEIPT -> addTransfer(arguments, state);
          case OFFER_TRADE -> addOffer(arguments, state, slot);
          case SPLIT_RECEIPT -> addSplit(arguments, state, slot);
          case PLEDGE_RECEIPT -> addPledge(arguments, state);
          case RELEASE_PLEDGE -> state.assignTo(state.holder());
          case REDEEM_RECEIPT -> addRedemption(arguments, state);
          default -> throw new IllegalArgumentException(kind + " changes no existing receipt");
        };
    return new Call(
        kind,
        state.getActor(),
        arguments,
        table.getHeight(slot),
        new Call.Effect(slot, next),
        List.of(getWarehouse(slot), getGuard(state), getGuard(next)));
  }

  private Call createSettlement(int slot, ReceiptState state) {
    int bank =
        crossBankFraction > 0 && random.nextDouble() < crossBankFraction
            ? accounts.drawOtherBank(random, state.bank())
            : state.bank();
    Map<String, String> arguments = nameReceipt(slot, "serial");
    addMemo(arguments);
    addPayment(arguments, slot, state.buyer(), bank);
    arguments.putAll(nameStock(population, population.getBalance(slot)));
    arguments.put("grade", GrainRecords.GRADE);
    arguments.put("unit", "lb");
    arguments.put("quantity", Weights.formatWeight(state.quantity()));
    if (bank != state.bank()) {
      arguments.put("bank", formatId(bank));
    }
    return new Call(
        bank == state.bank() ? CallKind.SETTLE_TRADE : CallKind.CROSS_BANK_SETTLEMENT,
        state.buyer(),
        arguments,
        table.getHeight(slot),
        new Call.Effect(slot, state.assignTo(state.buyer())),
        List.of(getWarehouse(slot), state.holder(), state.buyer(), state.bank(), bank));
  }

  private int getWarehouse(int slot) {
    return population.getWarehouse(population.getBalance(slot));
  }

  private static int getGuard(ReceiptState state) {
    return state.status() == Status.PLEDGED ? state.bank() : state.holder();
  }

  Call createIssue(int balance) {
    long serial = Serials.drawIssuedSerial(random);
    int load = Population.drawQuantity(random);
    stocks.recordIssue(balance, load);
    Map<String, String> arguments = nameStock(population, balance);
    arguments.put("ticket", GrainRecords.getTicket(serial));
    arguments.put("serial", Long.toString(serial));
    int owner = holders.drawValue(random);
    arguments.put("owner", formatId(owner));
    arguments.put("grade", GrainRecords.GRADE);
    arguments.put("gross", Weights.formatWeight((long) load + TARE));
    arguments.put("tare", Weights.formatWeight(TARE));
    arguments.put("moisture", random.nextInt(13, 20) + "." + random.nextInt(10));
    arguments.put("crop_year", "2026");
    addMemo(arguments);
    return new Call(
        CallKind.ISSUE_RECEIPT,
        population.getWarehouse(balance),
        arguments,
        0,
        null,
        List.of(owner));
  }

  Call createAdjustment(int balance) {
    Map<String, String> arguments = nameStock(population, balance);
    arguments.put("measured", Weights.formatWeight(stocks.estimateStock(balance)));
    arguments.put("reason", "stock count");
    return new Call(
        CallKind.ADJUST_STOCK, population.getWarehouse(balance), arguments, 0, null, List.of());
  }

  Call createBalanceRead(int reader, int balance) {
    return Call.createRead(CallKind.GET_BALANCE, reader, nameBalance(population, balance), 0);
  }

  Call createReceiptRead(int reader, int slot) {
    // Only the child of a split can be absent at a peer that is behind.
    long minHeight = table.getState(slot).generation() == 0 ? 0 : table.getHeight(slot);
    return Call.createRead(CallKind.GET_RECEIPT, reader, nameReceipt(slot, "serial"), minHeight);
  }

  Call createRangeRead(int reader, int slot) {
    Map<String, String> arguments = nameReceipt(slot, "from_serial");
    arguments.put("limit", RANGE_ROW_LIMIT);
    return Call.createRead(CallKind.LIST_RECEIPTS, reader, arguments, 0);
  }

  /** Returns the arguments of get_balance. */
  static Map<String, String> nameBalance(Population population, int balance) {
    Map<String, String> arguments = nameStock(population, balance);
    int warehouseId = population.getMembers().getId(population.getWarehouse(balance));
    arguments.put("warehouse", Integer.toString(warehouseId));
    return arguments;
  }

  /** Gives the receipt to the poorer of two draws, so that no holder runs out in a long run. */
  private ReceiptState addTransfer(Map<String, String> arguments, ReceiptState state) {
    int first = holders.drawOtherValue(random, state.holder());
    int second = holders.drawOtherValue(random, state.holder());
    int recipient = computeRelativeSupply(first) <= computeRelativeSupply(second) ? first : second;
    arguments.put("to", formatId(recipient));
    return state.assignTo(recipient);
  }

  private double computeRelativeSupply(int holder) {
    return table.getIdleCount(holder, Status.FREE)
        / ZipfSampler.computeWeight(holder, organizationZipf);
  }

  private ReceiptState addOffer(Map<String, String> arguments, ReceiptState state, int slot) {
    int buyerAccount = accounts.drawBuyerAccount(random, state.holder());
    int buyer = accounts.getOwner(buyerAccount);
    int bank = accounts.getBank(buyerAccount);
    arguments.put("buyer", formatId(buyer));
    arguments.put("bank", formatId(bank));
    addPayment(arguments, slot, state.holder(), bank);
    return state.offerTo(buyer, bank);
  }

  private void addPayment(Map<String, String> arguments, int slot, int owner, int bank) {
    arguments.put("price", records.getPrice(slot).formatAmount());
    arguments.put(
        "account", GrainRecords.getAccountName(accounts.drawAccountAt(random, owner, bank)));
  }

  private ReceiptState addSplit(Map<String, String> arguments, ReceiptState state, int slot) {
    int part = drawPart(state);
    int generation = state.generation() + 1;
    arguments.put("quantities", Weights.formatWeight(part));
    arguments.put(
        "new_serials",
        serials.getSiblingSerial(slot, generation) + "," + serials.getSerial(slot, generation));
    return state.splitOff(part);
  }

  private ReceiptState addPledge(Map<String, String> arguments, ReceiptState state) {
    int bank = banks.drawOtherValue(random, state.holder());
    arguments.put("bank", formatId(bank));
    return state.pledgeTo(bank);
  }

  private ReceiptState addRedemption(Map<String, String> arguments, ReceiptState state) {
    int part = drawPart(state);
    arguments.put("quantity", Weights.formatWeight(part));
    return state.reduceBy(part);
  }

  private int drawPart(ReceiptState state) {
    return 1 + random.nextInt(Math.max(1, state.quantity() / PART_DIVISOR));
  }

  private void addMemo(Map<String, String> arguments) {
    String memo = memos.drawMemo(random);
    if (!memo.isEmpty()) {
      arguments.put("memo", memo);
    }
  }

  private Map<String, String> nameReceipt(int slot, String serialParameter) {
    Map<String, String> arguments = new HashMap<>();
    arguments.put("warehouse", formatId(getWarehouse(slot)));
    arguments.put(
        serialParameter, Long.toString(serials.getSerial(slot, table.getState(slot).generation())));
    return arguments;
  }

  private static Map<String, String> nameStock(Population population, int balance) {
    Map<String, String> arguments = new HashMap<>();
    arguments.put("site", population.getSite(balance));
    arguments.put("commodity", population.getCommodity(balance).getName());
    return arguments;
  }

  private String formatId(int organization) {
    return Integer.toString(members.getId(organization));
  }
}
