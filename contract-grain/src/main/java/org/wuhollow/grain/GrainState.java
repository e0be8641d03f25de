package org.wuhollow.grain;

import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.DeltaRejection;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.Organization;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Typed access to the contract's records, with rejections that name them as users do. */
final class GrainState {
  private final ContractContext context;

  GrainState(ContractContext context) {
    this.context = context;
  }

  /** Returns the organization's name, or its ID if it has left the network. */
  String getName(int organizationId) {
    return context
        .findOrganization(organizationId)
        .map(Organization::name)
        .orElseGet(() -> Integer.toString(organizationId));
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
    return context
        .get(key)
        .orElseThrow(() -> new ContractRejection(description.get() + " does not exist"))
        .value();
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
    return Receipt.decode(getValue(title.buildKey(), () -> describeTitle(title)));
  }

  Shipment getShipment(Title.OfShipment title) {
    return Shipment.decode(getValue(title.buildKey(), () -> describeTitle(title)));
  }

  /** Returns a receipt that the caller may dispose of. */
  Receipt getOwnLiveReceipt(Title.OfReceipt title) {
    Receipt receipt = getReceipt(title);
    requireLiveHolder(title, receipt.holding(), Roles.requireOwnerRole(context.getCaller()));
    return receipt;
  }

  void requireLiveHolder(Title title, Holding holding, int holderId) {
    requireHolder(title, holding, holderId);
    requireStatus(title, holding, TitleStatus.LIVE);
  }

  void requireHolder(Title title, Holding holding, int holderId) {
    if (holding.holderId() != holderId) {
      throw new ContractRejection(
          describeTitle(title)
              + " is held by "
              + getName(holding.holderId())
              + ", not by "
              + getName(holderId));
    }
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

  void createReceipt(Title.OfReceipt title, Receipt receipt) {
    requireAbsent(title.buildKey(), () -> describeTitle(title));
    putReceipt(title, receipt);
  }

  void putReceipt(Title.OfReceipt title, Receipt receipt) {
    putTitle(title, receipt.encode(), receipt.holding());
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
      Long stock = rejection.getCurrentValue();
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

  void addCash(int bankId, int ownerId, String account, Money amount) {
    String key = GrainKeys.buildAccountKey(bankId, ownerId, amount.currency(), account);
    try {
      context.add(key, amount.minorUnits(), 0, Long.MAX_VALUE);
    } catch (DeltaRejection rejection) {
      Long balance = rejection.getCurrentValue();
      String description = describeAccount(bankId, ownerId, amount.currency(), account);
      if (balance == null) {
        throw new ContractRejection(description + " does not exist");
      }
      throw new ContractRejection(
          (amount.minorUnits() < 0 ? "insufficient funds: " : "overflow: ")
              + description
              + " holds "
              + new Money(amount.currency(), balance)
              + ", which cannot change by "
              + amount);
    }
  }

  void subtractCash(int bankId, int ownerId, String account, Money amount) {
    addCash(bankId, ownerId, account, new Money(amount.currency(), -amount.minorUnits()));
  }

  String describeAccount(int bankId, int ownerId, String currency, String account) {
    return currency + " account " + account + " of " + getName(ownerId) + " at " + getName(bankId);
  }

  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private void putTitle(Title title, byte[] value, Holding holding) {
    String key = title.buildKey();
    List<Integer> guards = holding.getGuards();
    // Unchanged guards are left out of the result, which is stored forever.
    if (context.get(key).filter(entry -> entry.guards().equals(guards)).isPresent()) {
      context.put(key, value);
    } else {
      context.put(key, value, guards);
    }
  }
}
