package org.wuhollow.grain;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.DeltaRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.Secrets;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.Account;
import org.wuhollow.grain.model.Freeze;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Typed access to the contract's records, with rejections that name them as users do. */
final class GrainState implements MemberView {
  /** Any other status would pass on a receipt's weight without its requested correction. */
  private static final Set<TitleStatus> CORRECTABLE_STATUSES =
      Set.of(TitleStatus.LIVE, TitleStatus.REDEEMED, TitleStatus.VOIDED);

  private final ContractContext context;
  private @Nullable Title lastTitle;
  private String lastKey = "";

  GrainState(ContractContext context) {
    this.context = context;
  }

  @Override
  public String getName(int organizationId) {
    return Parties.formatParty(context, organizationId);
  }

  @Override
  public SecretReader getSecretReader() {
    return context.getSecrets();
  }

  String describeTitle(Title title) {
    return switch (title) {
      case Title.OfReceipt receipt ->
          "receipt " + getName(receipt.warehouseId()) + "/" + receipt.serial();
      case Title.OfShipment shipment ->
          "shipment " + getName(shipment.shipperId()) + "/" + shipment.shipment();
    };
  }

  String describeRecord(String kind, int organizationId, String identifier) {
    return kind + " " + getName(organizationId) + "/" + identifier;
  }

  byte[] getValue(String key, Supplier<String> description) {
    return getEntry(key, description).value();
  }

  private StateEntry getEntry(String key, Supplier<String> description) {
    return context
        .get(key)
        .orElseThrow(() -> new ContractRejection(description.get() + " does not exist"));
  }

  /** Treats a malformed value, which the key's guards can write, as an absent one. */
  <T> Optional<T> findRecord(String key, Function<byte[], T> decoder) {
    return decodeRecord(context.get(key), decoder);
  }

  static <T> Optional<T> decodeRecord(Optional<StateEntry> entry, Function<byte[], T> decoder) {
    try {
      return entry.map(StateEntry::value).map(decoder);
    } catch (IllegalArgumentException unused) {
      return Optional.empty();
    }
  }

  long getIntegerOrZero(String key) {
    return findRecord(key, IntegerValues::decode).orElse(0L);
  }

  void requireAbsent(String key, Supplier<String> description) {
    if (context.get(key).isPresent()) {
      throw new ContractRejection(description.get() + " already exists");
    }
  }

  /** Writes a record that has no stored guards and must not exist yet. */
  void createRecord(String key, byte[] value, Supplier<String> description) {
    requireAbsent(key, description);
    context.put(key, value);
  }

  Site getSite(int warehouseId, String site) {
    return Site.decode(
        getValue(
            GrainKeys.buildSiteKey(warehouseId, site),
            () -> describeRecord("site", warehouseId, site)));
  }

  Receipt getReceipt(Title.OfReceipt title) {
    return decodeReceipt(getEntry(getKey(title), () -> describeTitle(title)));
  }

  Shipment getShipment(Title.OfShipment title) {
    return decodeShipment(getEntry(getKey(title), () -> describeTitle(title)));
  }

  static Receipt decodeReceipt(StateEntry entry) {
    Receipt receipt = Receipt.decode(entry.value());
    Offer offer = receipt.offer();
    // The buyer does not guard the receipt, so its guards could copy any secret of the buyer's
    // member
    // into the price, and have one of that member's customers read it.
    if (offer != null
        && offer.price().amount() instanceof SecretAmount.Stored price
        && !price.isWrittenBy(receipt.holding().holderId())) {
      receipt = receipt.withOffer(null);
    }
    return receipt.holding().isGuardedBy(entry.guards())
        ? receipt
        : receipt.withStatus(TitleStatus.UNGUARDED);
  }

  static Shipment decodeShipment(StateEntry entry) {
    Shipment shipment = Shipment.decode(entry.value());
    return shipment.holding().isGuardedBy(entry.guards())
        ? shipment
        : shipment.withStatus(TitleStatus.UNGUARDED);
  }

  ReceiptMemos getMemos(Title.OfReceipt title, Receipt receipt) {
    return new ReceiptMemos(context, title, receipt);
  }

  boolean isMember(int organizationId) {
    return context.findOrganization(organizationId).isPresent();
  }

  boolean hasRole(int organizationId, String role) {
    return context
        .findOrganization(organizationId)
        .filter(member -> member.roles().contains(role))
        .isPresent();
  }

  /** Any three members can create a title under the ID of one of them, whatever its roles. */
  void requireIssuerRole(Title title) {
    String role = title instanceof Title.OfReceipt ? Roles.WAREHOUSE : Roles.SHIPPER;
    if (!hasRole(title.getIssuerId(), role)) {
      throw new ContractRejection(
          "the issuer of " + describeTitle(title) + " does not have the role " + role);
    }
  }

  /** Rejects a receipt whose quantity is not the one that a request recorded. */
  void requireQuantity(Title.OfReceipt title, Receipt receipt, long requestedQuantity) {
    if (receipt.quantity() != requestedQuantity) {
      throw new ContractRejection(
          describeTitle(title) + " has been partly redeemed since the request");
    }
  }

  /** Rejects a receipt whose guards have rewritten the goods that a request recorded. */
  void requireGoods(Title.OfReceipt title, Receipt receipt, Goods requestedGoods) {
    if (!receipt.goods().equals(requestedGoods)) {
      throw new ContractRejection(describeTitle(title) + " has other goods than at the request");
    }
  }

  /** Returns a receipt that the caller may dispose of. */
  Receipt getOwnLiveReceipt(Title.OfReceipt title) {
    Receipt receipt = getReceipt(title);
    requireLiveHolder(title, receipt.holding(), Roles.requireOwner(context));
    return receipt;
  }

  void requireLiveHolder(Title title, Holding holding, Party holder) {
    requireHolder(title, holding, holder);
    requireStatus(title, holding, TitleStatus.LIVE);
  }

  void requireHolder(Title title, Holding holding, Party holder) {
    if (!holding.getHolder().equals(holder)) {
      throw new ContractRejection(
          describeTitle(title)
              + " is held by "
              + describeParty(holding.getHolder())
              + ", not by "
              + describeParty(holder));
    }
  }

  /** Rejects a call for {@code owner} on a record that its member keeps for another customer. */
  void requireCustomer(Party owner, String recordedCustomer, Supplier<String> description) {
    if (!owner.customer().equals(recordedCustomer)) {
      throw new ContractRejection(
          description.get()
              + " is for "
              + describeParty(new Party(owner.memberId(), recordedCustomer))
              + ", not for "
              + describeParty(owner));
    }
  }

  /** Returns the part of a rejection's {@code reader} that reveals the amounts of {@code party}. */
  static SecretReader selectReader(SecretReader reader, Party party) {
    return reader.forCustomer(party.memberId(), party.customer());
  }

  void requireStatus(Title title, Holding holding, TitleStatus expected) {
    if (holding.status() != expected) {
      String bank = holding.bankId() == 0 ? "" : " to " + getName(holding.bankId());
      throw new ContractRejection(
          describeTitle(title)
              + " is "
              + formatConstant(holding.status())
              + bank
              + ", but must be "
              + formatConstant(expected));
    }
  }

  /** Rejects a {@code status} that a requested correction of the receipt forbids. */
  void requireMarkAllows(Title.OfReceipt title, Receipt receipt, TitleStatus status) {
    if (!receipt.correction().isEmpty() && !CORRECTABLE_STATUSES.contains(status)) {
      throw new ContractRejection(
          describeTitle(title)
              + " cannot be "
              + formatConstant(status)
              + " until its holder approves correction "
              + receipt.correction()
              + ", or its warehouse cancels it");
    }
  }

  void createReceipt(Title.OfReceipt title, Receipt receipt, String note) {
    requireAbsent(getKey(title), () -> describeTitle(title));
    putReceipt(title, receipt, note);
  }

  void putReceipt(Title.OfReceipt title, Receipt receipt) {
    putReceipt(title, receipt, "");
  }

  /** Writes no text but {@code note}; earlier notes remain in the receipt's history. */
  void putReceipt(Title.OfReceipt title, Receipt receipt, String note) {
    requireMarkAllows(title, receipt, receipt.holding().status());
    Receipt stored = receipt.withMemos(getMemos(title, receipt).moveMemo(note));
    putTitle(title, stored.encode(), stored.holding());
  }

  /**
   * Guards that are not yet overridable, as those of an unprotected loan, are replaced as usual.
   */
  void putReceiptWithOverridableGuards(Title.OfReceipt title, Receipt receipt) {
    String key = getKey(title);
    boolean isOverridable = hasOverridableGuards(title);
    List<Integer> oldGuards = context.get(key).orElseThrow().guards();
    putReceipt(title, receipt);
    if (isOverridable || receipt.holding().status() == TitleStatus.PLEDGED) {
      context.put(
          key,
          context.get(key).orElseThrow().value(),
          isOverridable ? receipt.holding().listOverridableGuards() : oldGuards);
    }
  }

  boolean hasOverridableGuards(Title title) {
    return context
        .get(getKey(title))
        .filter(entry -> entry.guards().contains(GuardRule.MAJORITY_ID))
        .isPresent();
  }

  void putShipment(Title.OfShipment title, Shipment shipment) {
    putTitle(title, shipment.encode(), shipment.holding());
  }

  /** Changes a site's stock by a delta. The first delivery of a commodity creates the balance. */
  void addStock(int warehouseId, Goods goods, long weight) {
    String key = GrainKeys.buildBalanceKey(warehouseId, goods.site(), goods.commodity());
    try {
      context.add(key, weight, 0, Long.MAX_VALUE);
    } catch (DeltaRejection rejection) {
      Long stock = rejection.getValueForMessage();
      if (stock == null && weight > 0 && context.get(key).isEmpty()) {
        context.put(key, IntegerValues.encode(weight));
        return;
      }
      throw new ContractRejection(
          "%s has %s %s of %s in stock, which cannot change by %s"
              .formatted(
                  describeRecord("site", warehouseId, goods.site()),
                  Weights.formatWeight(stock == null ? 0 : stock),
                  formatConstant(goods.unit()),
                  goods.commodity().getName(),
                  Weights.formatWeight(weight)));
    }
  }

  /** Counts money that the call moves, or consents to move later, against the caller's limits. */
  void countMoney(SecretMoney money) {
    context.getSecrets().countAmount(money.amount(), Money.getScale(money.currency()));
  }

  /** Moves cash between two accounts of one bank and currency. */
  void transferCash(Account debited, Account credited, SecretMoney money) {
    requireUnfrozen(debited);
    transferCashDespiteFreeze(debited, credited, money);
  }

  /** Only for a payment to the bank itself, which a freeze must not be able to prevent. */
  void transferCashDespiteFreeze(Account debited, Account credited, SecretMoney money) {
    countMoney(money);
    context
        .getSecrets()
        .transferAmount(
            getAccountKey(debited),
            getAccountKey(credited),
            money.amount(),
            describeOverdraft(debited, money));
  }

  /** Records cash that enters the ledger. */
  void depositCash(Account credited, SecretMoney money) {
    countMoney(money);
    context.getSecrets().depositAmount(getAccountKey(credited), money.amount());
  }

  /** Records cash that leaves the ledger. */
  void withdrawCash(Account debited, SecretMoney money) {
    requireUnfrozen(debited);
    withdrawCashDespiteFreeze(debited, money);
  }

  /** Only for cash that the bank itself has asked back. */
  void withdrawCashDespiteFreeze(Account debited, SecretMoney money) {
    countMoney(money);
    context
        .getSecrets()
        .withdrawAmount(getAccountKey(debited), money.amount(), describeOverdraft(debited, money));
  }

  /** Records the read, so a freeze also invalidates the debits that were endorsed before it. */
  boolean isFrozen(Account account) {
    return findFreeze(account).isPresent();
  }

  Optional<Freeze> findFreeze(Account account) {
    return findRecord(account.buildFreezeKey(), Freeze::decode).filter(Freeze::isFrozen);
  }

  private void requireUnfrozen(Account account) {
    if (isFrozen(account)) {
      throw new ContractRejection(
          describeAccount(account)
              + " is frozen; only "
              + getName(account.bankId())
              + " can unfreeze it");
    }
  }

  private String getAccountKey(Account account) {
    String key = account.buildKey();
    if (!context.getSecrets().hasAccount(key)) {
      throw new ContractRejection(describeAccount(account) + " does not exist");
    }
    return key;
  }

  private Secrets.Message describeOverdraft(Account account, SecretMoney money) {
    return callerReader -> {
      SecretReader reader = selectReader(callerReader, account.getOwner());
      return "insufficient funds in "
          + describeAccount(account)
          + reader
              .findBalance(account.buildKey())
              .map(
                  balance ->
                      ": it holds "
                          + SecretMoney.describe(account.currency(), Optional.of(balance))
                          + ", which cannot change by -"
                          + money.describe(reader))
              .orElse("");
    };
  }

  /** Records no read: accounts are never deleted, and a read would conflict with every payment. */
  void requireAccount(Account account) {
    if (!context.getSnapshotKeys().containsKey(account.buildKey())) {
      throw new ContractRejection(describeAccount(account) + " does not exist");
    }
  }

  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** A function reads a title and then writes it, so the second use needs no formatting. */
  private String getKey(Title title) {
    if (!title.equals(lastTitle)) {
      lastKey = title.buildKey();
      lastTitle = title;
    }
    return lastKey;
  }

  private void putTitle(Title title, byte[] value, Holding holding) {
    String key = getKey(title);
    List<Integer> guards = holding.getGuards();
    // Unchanged guards are left out of the result, which is stored forever.
    if (context.get(key).filter(entry -> entry.guards().equals(guards)).isPresent()) {
      context.put(key, value);
    } else {
      context.put(key, value, guards);
    }
  }
}
