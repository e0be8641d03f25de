package org.wuhollow.bench.preload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.preload.ReceiptState.Status;
import org.wuhollow.bench.workload.Workload;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Correspondent;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.storage.StateRecord;

/** Translates between the generator's model and the grain contract's keys and values. */
public final class GrainRecords {
  public static final int MAX_MEMO_BYTES = 16_384;
  public static final String GRADE = "US2";

  /** The name of a customer's only account, and of a bank's account at any bank. */
  public static final String MAIN_ACCOUNT = "main";

  /** An amount in major units that no account ever holds. */
  public static final String UNCOVERED_AMOUNT = "90000000000000000";

  private static final long INITIAL_VERSION = 1;
  private static final int LETTER_COUNT = 26;
  private static final long PRELOADED_OFFER_EXPIRY_MS =
      Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();
  private static final Duration MIN_OFFER_VALIDITY = Duration.ofHours(6);
  private static final long TOTAL_CASH = 1_000_000_000_000_000_000L;
  private static final long CORRESPONDENT_LIMIT = 100_000_000;
  private static final Pattern BALANCE_KEY = Pattern.compile("balance/(\\d+)/s(\\d{1,8})/\\w+");

  private record BankPair(int bank, int otherBank) {}

  private final Population population;
  private final Members members;
  private final Serials serials;
  private final ContractDefinition contract;

  public GrainRecords(Population population, Configuration configuration) {
    this.population = population;
    members = population.getMembers();
    serials = new Serials(population.getPlan().receiptCount());
    contract =
        configuration.getContractsList().stream()
            .filter(definition -> definition.getName().equals(GrainContract.NAME))
            .findFirst()
            .orElseThrow(
                () -> new BenchException("the genesis does not define the grain contract"));
  }

  /** Refuses a median that the contract rejects, and reports a tail that will be truncated. */
  public static void checkMemoBytes(Workload workload, Consumer<String> progress) {
    String limit = "; the grain contract stores memos of at most " + MAX_MEMO_BYTES + " bytes";
    if (workload.memoBytes().p50() > MAX_MEMO_BYTES) {
      throw new BenchException("memo_bytes.p50 is " + workload.memoBytes().p50() + limit);
    }
    if (workload.memoBytes().p99() > MAX_MEMO_BYTES) {
      progress.accept("warning: longer memos are truncated" + limit);
    }
  }

  public static String getAccountName(int account) {
    return "a" + account;
  }

  public static String getCustomerName(int customer) {
    return "c" + customer;
  }

  /** Uses capital letters only, so that distinct serials give distinct canonical tickets. */
  public static String getTicket(long serial) {
    char[] digits = Long.toString(serial, LETTER_COUNT).toCharArray();
    for (int index = 0; index < digits.length; index++) {
      digits[index] = (char) ('A' + Character.digit(digits[index], LETTER_COUNT));
    }
    return new String(digits);
  }

  public Population getPopulation() {
    return population;
  }

  public Serials getSerials() {
    return serials;
  }

  public ContractDefinition getContract() {
    return contract;
  }

  /** Returns the accounts of members, customers and banks, in no order. */
  Stream<StateRecord> createAccountRecords() {
    PreloadPlan plan = population.getPlan();
    Accounts accounts = population.getAccounts();
    Stream<StateRecord> records =
        IntStream.range(0, plan.accountCount())
            .mapToObj(
                number ->
                    createAccountRecord(
                        accounts.getBank(number),
                        accounts.getOwner(number),
                        "",
                        getAccountName(number),
                        plan.accountCount()));
    if (plan.customerCount() > 0) {
      Accounts customers = population.createCustomerAccounts(1, 0);
      records =
          Stream.concat(
              records,
              IntStream.range(0, plan.customerCount())
                  .mapToObj(
                      number ->
                          createAccountRecord(
                              customers.getBank(number),
                              customers.getOwner(number),
                              getCustomerName(number),
                              MAIN_ACCOUNT,
                              plan.customerCount())));
    }
    return Stream.concat(
        records,
        listBankPairs()
            .map(
                pair ->
                    createAccountRecord(
                        pair.bank, pair.otherBank, "", MAIN_ACCOUNT, members.banks.length)));
  }

  Stream<StateRecord> createCorrespondentRecords() {
    ByteString value =
        ByteString.copyFrom(
            new Correspondent(CORRESPONDENT_LIMIT, MAIN_ACCOUNT, MAIN_ACCOUNT).encode());
    return listBankPairs()
        .filter(pair -> pair.bank != pair.otherBank)
        .map(
            pair ->
                GrainKeys.buildCorrespondentKey(
                    members.getId(pair.bank),
                    members.getId(pair.otherBank),
                    Money.DEFAULT_CURRENCY))
        .map(key -> createRecord(key, OrganizationSet.EMPTY, value));
  }

  private Stream<BankPair> listBankPairs() {
    int count = population.getPlan().hasBankAccounts() ? members.banks.length : 0;
    return IntStream.range(0, count * count)
        .mapToObj(
            index -> new BankPair(members.banks[index / count], members.banks[index % count]));
  }

  /** The account is one of {@code accountCount} that share at most {@link #TOTAL_CASH}. */
  private StateRecord createAccountRecord(
      int bank, int owner, String customer, String name, int accountCount) {
    var account =
        new Account(
            members.getId(bank), members.getId(owner), customer, Money.DEFAULT_CURRENCY, name);
    long cash = TOTAL_CASH / Math.max(1000, accountCount);
    return createRecord(account.buildKey(), OrganizationSet.EMPTY, IntegerValues.encode(cash));
  }

  StateRecord createBalanceRecord(int balance) {
    ByteString stock = IntegerValues.encode(population.computeOpeningStock(balance));
    return createRecord(buildBalanceKey(balance), OrganizationSet.EMPTY, stock);
  }

  StateRecord createSiteRecord(int balance) {
    String name = population.getSite(balance);
    int warehouseId = getWarehouseId(balance);
    var site = new Site("Elevator " + name, "W-" + warehouseId + "-" + name, WeightUnit.LB, true);
    String key = GrainKeys.buildSiteKey(warehouseId, name);
    return createRecord(key, OrganizationSet.EMPTY, ByteString.copyFrom(site.encode()));
  }

  StateRecord createReceiptRecord(int slot) {
    Population.InitialReceipt initial = population.deriveReceipt(slot);
    ReceiptState state = initial.state();
    int balance = population.getBalance(slot);
    long serial = serials.getSerial(slot, 0);
    var goods =
        new Goods(
            population.getSite(balance), population.getCommodity(balance), GRADE, WeightUnit.LB);
    int holderId = members.getId(state.holder());
    int bankId = members.getId(state.bank());
    Receipt receipt = Receipt.ofLot(goods, state.quantity(), holderId, getTicket(serial));
    if (state.status() == Status.PLEDGED) {
      receipt = receipt.withHolding(Holding.ofPledge(holderId, bankId));
    } else if (state.status() == Status.OFFERED) {
      String account = getAccountName(initial.sellerAccount());
      int buyerId = members.getId(state.buyer());
      receipt =
          receipt.withOffer(
              new Offer(
                  buyerId,
                  SecretMoney.ofPublic(getPrice(slot)),
                  bankId,
                  account,
                  PRELOADED_OFFER_EXPIRY_MS));
    }
    return createRecord(
        GrainKeys.buildReceiptKey(getWarehouseId(balance), serial),
        OrganizationSet.copyOf(receipt.holding().getGuards()),
        UnsafeByteOperations.unsafeWrap(receipt.encode()));
  }

  public Money getPrice(int slot) {
    return new Money(Money.DEFAULT_CURRENCY, population.computePrice(slot));
  }

  /**
   * Returns nothing for a key that the generator does not track.
   *
   * @param identity the name of the identity whose transaction wrote {@code value}
   */
  public Optional<RecordChange> decodeReceipt(String key, byte[] value, String identity) {
    Serials.Position position =
        key.startsWith("receipt/") ? serials.findPosition(GrainKeys.parseSerial(key)) : null;
    if (position == null) {
      return Optional.empty();
    }
    int slot = position.slot();
    int generation = position.generation();
    Receipt receipt = Receipt.decode(value);
    // Other users' receipts can have a serial of the same form.
    boolean isTracked =
        key.startsWith(GrainKeys.buildReceiptPrefix(getWarehouseId(population.getBalance(slot))))
            && (generation == 0
                || receipt
                    .parentSerials()
                    .equals(List.of(serials.getSerial(slot, generation - 1))));
    return isTracked
        ? Optional.of(new RecordChange.Receipt(slot, toState(receipt, slot, generation, identity)))
        : Optional.empty();
  }

  private ReceiptState toState(Receipt receipt, int slot, int generation, String identity) {
    Holding holding = receipt.holding();
    int holder = members.findIndex(holding.holderId());
    if (holder >= 0) {
      var free = ReceiptState.createFree(holder, generation, (int) receipt.quantity());
      if (holding.status() == TitleStatus.LIVE) {
        Offer offer = receipt.offer();
        return offer != null && isAcceptable(offer, slot, identity)
            ? free.offerTo(members.findIndex(offer.buyerId()), members.findIndex(offer.bankId()))
            : free;
      }
      int bank = members.findIndex(holding.bankId());
      if (holding.status() == TitleStatus.PLEDGED && holding.agreement().isEmpty() && bank >= 0) {
        return free.pledgeTo(bank);
      }
    }
    return new ReceiptState(Status.UNUSABLE, 0, 0, 0, generation, 0);
  }

  /** The holder can replace any other offer, so its receipt counts as free. */
  private boolean isAcceptable(Offer offer, int slot, String identity) {
    // A load host has no encryption key. Every change of a receipt removes its offer, so the offer
    // is by this identity, and the benchmark's identities offer only at the slot's price.
    boolean hasSlotPrice =
        offer.price().amount() instanceof SecretAmount.Stored
            ? BenchIdentities.isBenchName(identity)
            : offer.price().equals(SecretMoney.ofPublic(getPrice(slot)));
    return hasSlotPrice
        && offer.expiryMs() > System.currentTimeMillis() + MIN_OFFER_VALIDITY.toMillis()
        && population
            .getAccounts()
            .hasAccount(members.findIndex(offer.buyerId()), members.findIndex(offer.bankId()));
  }

  /** Returns nothing unless {@code quantity} is added to a tracked balance. */
  public Optional<RecordChange> decodeInflow(String key, long quantity) {
    Matcher matcher = BALANCE_KEY.matcher(key);
    if (quantity <= 0 || !matcher.matches()) {
      return Optional.empty();
    }
    return population
        .listBalancesOfSite(
            members.findIndex(Integer.parseInt(matcher.group(1))),
            Integer.parseInt(matcher.group(2)))
        .filter(balance -> buildBalanceKey(balance).equals(key))
        .<RecordChange>mapToObj(balance -> new RecordChange.Inflow(balance, quantity))
        .findFirst();
  }

  private String buildBalanceKey(int balance) {
    return GrainKeys.buildBalanceKey(
        getWarehouseId(balance), population.getSite(balance), population.getCommodity(balance));
  }

  private int getWarehouseId(int balance) {
    return members.getId(population.getWarehouse(balance));
  }

  private StateRecord createRecord(String key, OrganizationSet guards, ByteString value) {
    return new StateRecord(StateKeys.create(contract.getId(), key), INITIAL_VERSION, guards, value);
  }
}
