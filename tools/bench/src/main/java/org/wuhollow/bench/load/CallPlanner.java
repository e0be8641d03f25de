package org.wuhollow.bench.load;

import static org.wuhollow.bench.load.CallKind.OFFER_TRADE;
import static org.wuhollow.bench.load.CallKind.PLEDGE_RECEIPT;
import static org.wuhollow.bench.load.CallKind.RELEASE_PLEDGE;
import static org.wuhollow.bench.load.CallKind.SETTLE_TRADE;
import static org.wuhollow.bench.load.CallKind.TRANSFER_RECEIPT;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.preload.Accounts;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Members;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.ReceiptState.Status;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.sampling.ZipfSampler;
import org.wuhollow.bench.workload.Workload;

/**
 * Draws the operation, then an eligible organization, then one of its receipts. Every load host
 * draws at the full rate and gets null for an organization that is not local; the thinned Poisson
 * processes add up to the workload. Not thread-safe.
 */
final class CallPlanner {
  private static final CallKind[] KINDS = CallKind.values();
  private static final int MAX_ORGANIZATION_DRAWS = 16;
  private static final int MAX_REDEMPTION_PROBES = 4096;
  private static final int NONE = -1;

  private final Workload workload;
  private final Population population;
  private final ReceiptTable table;
  private final CallFactory factory;
  private final PaymentFactory payments;
  private final ProcedurePlanner procedures;
  private final double procedureShare;
  private final RandomGenerator random;
  private final Accounts accounts;
  private final WeightedSampler mixKinds;
  private final WeightedSampler holderKinds;
  private final WeightedSampler holders;
  private final WeightedSampler sellers;
  private final WeightedSampler banks;
  private final WeightedSampler readers;
  private final HotKeySampler hotKeys;
  private final ZipfSampler receiptRanks;
  private long substitutionCount;

  CallPlanner(
      Workload workload,
      GrainRecords records,
      ReceiptTable table,
      StockEstimates stocks,
      RandomGenerator random) {
    this.workload = workload;
    this.population = records.getPopulation();
    this.table = table;
    this.random = random;
    Members members = population.getMembers();
    accounts =
        new Accounts(
            members,
            population.getPlan().accountCount(),
            Math.max(2, workload.accountCount()),
            workload.accountZipf());
    factory = new CallFactory(workload, records, table, accounts, stocks, random);
    payments = new PaymentFactory(workload, population, accounts, random);
    WeightedSampler shippers = members.createShipperSampler(workload.organizationZipf());
    procedures =
        new ProcedurePlanner(
            workload.mix(),
            new ProcedureFactory(records, table, accounts, stocks, shippers, random),
            payments,
            table,
            this::drawSellerSlot,
            random);
    procedureShare = workload.mix().sumProcedureWeights() / workload.mix().getTotalWeight();
    mixKinds = new WeightedSampler(IntStream.range(0, KINDS.length), i -> getWeight(KINDS[i]));
    holderKinds =
        new WeightedSampler(
            IntStream.range(0, KINDS.length)
                .filter(i -> KINDS[i].getRequiredStatus() == Status.FREE),
            i -> getWeight(KINDS[i]));
    holders = members.createHolderSampler(workload.organizationZipf(), Members.MAX_COUNT);
    sellers =
        members.createHolderSampler(workload.organizationZipf(), accounts.getActiveOwnerCount());
    banks = members.createBankSampler(workload.organizationZipf());
    readers = members.createSampler(workload.organizationZipf());
    hotKeys = new HotKeySampler(workload.seed(), workload.hot());
    receiptRanks = new ZipfSampler(population.getPlan().receiptCount(), workload.receiptZipf());
  }

  /** Returns how often a local operation became another for lack of an eligible receipt. */
  long getSubstitutionCount() {
    return substitutionCount;
  }

  @Nullable Call planWrite(long arrivalNanos) {
    if (random.nextDouble() < workload.hot().fraction()) {
      return planHotWrite(hotKeys.drawBalance(random, arrivalNanos));
    }
    return drawChance(procedureShare)
        ? procedures.planStep()
        : planMixWrite(KINDS[mixKinds.drawValue(random)]);
  }

  /** Lets a later arrival take the step that follows {@code committedCall}, if there is one. */
  void continueProcedure(Call committedCall) {
    if (committedCall.continuation() != null) {
      procedures.continueProcedure(committedCall.continuation());
    }
  }

  /** Plans a second operation that competes with a call whose kind is exclusive. */
  Call planRival(Call call, int slot) {
    return factory.createReceiptCall(call.kind(), slot);
  }

  /** Plans the next step of a receipt, or returns null if no local organization has one. */
  @Nullable Call planFollowUp(int slot) {
    ReceiptState state = table.getState(slot);
    if (table.isBusy(slot) || !table.isLocal(state.getActor()) || workload.hot().fraction() == 1) {
      return null;
    }
    CallKind kind =
        switch (state.status()) {
          case FREE -> holderKinds.isEmpty() ? null : KINDS[holderKinds.drawValue(random)];
          case OFFERED -> SETTLE_TRADE;
          case PLEDGED -> RELEASE_PLEDGE;
          case UNUSABLE -> null;
        };
    if (kind == null
        || getWeight(kind) == 0
        || (kind == OFFER_TRADE && !accounts.isOwner(state.holder()))) {
      return null;
    }
    return factory.createReceiptCall(kind, slot);
  }

  @Nullable Call planRead(boolean isRange, long arrivalNanos) {
    if (!isRange && drawChance(workload.reads().accountFraction())) {
      Call read = payments.createAccountRead();
      return table.isLocal(read.organization()) ? read : null;
    }
    int reader = readers.drawValue(random);
    if (!table.isLocal(reader)) {
      return null;
    }
    if (!isRange && random.nextDouble() < workload.hot().fraction()) {
      return factory.createBalanceRead(reader, hotKeys.drawBalance(random, arrivalNanos));
    }
    int slot = table.getSlotOfRank(receiptRanks.drawRank(random));
    return isRange
        ? factory.createRangeRead(reader, slot)
        : factory.createReceiptRead(reader, slot);
  }

  private boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private int drawSellerSlot() {
    int seller = drawEligibleActor(OFFER_TRADE);
    return seller == NONE ? NONE : table.drawIdleSlot(random, seller, Status.FREE);
  }

  private double getWeight(CallKind kind) {
    Workload.Mix mix = workload.mix();
    return switch (kind) {
      case TRANSFER_RECEIPT -> mix.transfer();
      case OFFER_TRADE, SETTLE_TRADE -> mix.settle();
      case SPLIT_RECEIPT -> mix.split();
      case PLEDGE_RECEIPT -> mix.pledge();
      case RELEASE_PLEDGE -> mix.release();
      default -> 0;
    };
  }

  private @Nullable Call planMixWrite(CallKind drawnKind) {
    CallKind predecessor =
        switch (drawnKind) {
          case SETTLE_TRADE -> OFFER_TRADE;
          case RELEASE_PLEDGE -> PLEDGE_RECEIPT;
          default -> TRANSFER_RECEIPT;
        };
    for (CallKind kind : List.of(drawnKind, predecessor, SETTLE_TRADE, RELEASE_PLEDGE)) {
      int actor = drawEligibleActor(kind);
      if (actor == NONE) {
        continue;
      }
      if (!table.isLocal(actor)) {
        // No host may act for the holder, so a host without a free receipt reports its own share.
        if (drawnKind.getRequiredStatus() != Status.FREE || table.hasFreeLocalReceipt()) {
          return null;
        }
        break;
      }
      substitutionCount += kind == drawnKind ? 0 : 1;
      int slot = table.drawIdleSlot(random, actor, kind.getRequiredStatus());
      return factory.createReceiptCall(kind, slot);
    }
    int actor = drawActor(drawnKind);
    return table.isLocal(actor) ? Call.createStarved(drawnKind, actor) : null;
  }

  private int drawEligibleActor(CallKind kind) {
    for (int i = 0; i < MAX_ORGANIZATION_DRAWS; i++) {
      int actor = drawActor(kind);
      if (table.getIdleCount(actor, kind.getRequiredStatus()) > 0) {
        return actor;
      }
    }
    for (int actor = 0; actor < population.getMembers().getCount(); actor++) {
      if (table.getIdleCount(actor, kind.getRequiredStatus()) > 0
          && (kind != OFFER_TRADE || accounts.isOwner(actor))) {
        return actor;
      }
    }
    return NONE;
  }

  private int drawActor(CallKind kind) {
    return switch (kind) {
      case SETTLE_TRADE -> accounts.getOwner(accounts.drawAccount(random));
      case OFFER_TRADE -> sellers.drawValue(random);
      case RELEASE_PLEDGE -> banks.drawValue(random);
      default -> holders.drawValue(random);
    };
  }

  private @Nullable Call planHotWrite(int balance) {
    boolean isWarehouseLocal = table.isLocal(population.getWarehouse(balance));
    if (random.nextDouble() < workload.hot().readFraction()) {
      return isWarehouseLocal ? factory.createAdjustment(balance) : null;
    }
    if (random.nextBoolean()) {
      int slot = findRedeemableSlot(balance, holders.drawValue(random));
      if (slot != NONE) {
        return table.isLocal(table.getState(slot).holder())
            ? factory.createReceiptCall(CallKind.REDEEM_RECEIPT, slot)
            : null;
      }
      substitutionCount += isWarehouseLocal ? 1 : 0;
    }
    return isWarehouseLocal ? factory.createIssue(balance) : null;
  }

  /** Probes the balance's slots from a random one for a free receipt, if possible the holder's. */
  private int findRedeemableSlot(int balance, int holder) {
    int slotCount = population.countSlots(balance);
    int start = random.nextInt(slotCount);
    int fallback = NONE;
    for (int i = 0; i < Math.min(slotCount, MAX_REDEMPTION_PROBES); i++) {
      int slot = balance + (start + i) % slotCount * population.getPlan().balanceCount();
      ReceiptState state = table.getState(slot);
      if (state.status() == Status.FREE && !table.isBusy(slot)) {
        if (state.holder() == holder) {
          return slot;
        }
        fallback = slot;
      }
    }
    return fallback;
  }
}
