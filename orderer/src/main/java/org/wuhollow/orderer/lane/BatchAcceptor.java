package org.wuhollow.orderer.lane;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.wuhollow.orderer.admission.LaneThrottle;
import org.wuhollow.orderer.admission.WasteThrottle;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.orderer.store.PayloadStore;
import org.wuhollow.protocol.replication.BatchAcknowledgement;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.StorageReceipt;

/** Stores the lanes' batches within their budgets, and acknowledges one digest per position. */
public final class BatchAcceptor {
  /** A budget covers the owner's window, this orderer's lag, and what crashes of the owner left. */
  private static final int WINDOWS_PER_BUDGET = 3;

  private static final long ACTIVITY_TIMEOUT_MS = 200;

  /** A deferred receipt is checked this often, because the limit can rise meanwhile. */
  private static final long MAX_DEFERRAL_STEP_MS = 100;

  /** The orderer around the acceptor. */
  public interface Host {
    /** Returns whether the rejoin and catch-up are complete. */
    boolean isCurrent();

    /** Returns the time that receipts state. */
    long getNetworkTimeMs();
  }

  private final class Lane {
    /** Stored batches whose receipts wait for a throttle. The lane's budget bounds them. */
    final NavigableMap<BatchId, BatchDescriptor> deferredBatches = new TreeMap<>();

    final CoalescingTimer deferralTimer =
        new CoalescingTimer(context.getScheduler(), () -> acknowledgeDeferredBatches(this));

    final TokenBucket batchRate;
    long lastBatchTimeMs;

    Lane(long nowMs) {
      batchRate =
          new TokenBucket(
              2.0 * OwnLane.MAX_BATCHES_PER_SECOND, 2.0 * OwnLane.MAX_BATCHES_IN_FLIGHT, nowMs);
    }
  }

  private final EpochContext context;
  private final Certificates certificates;
  private final BlockStore store;
  private final LaneThrottle throttle;
  private final WasteThrottle wasteThrottle;
  private final Host host;
  private final Map<Integer, Lane> lanes = new TreeMap<>();

  public BatchAcceptor(
      EpochContext context,
      BlockStore store,
      LaneThrottle throttle,
      WasteThrottle wasteThrottle,
      Host host) {
    this.wasteThrottle = wasteThrottle;
    this.throttle = throttle;
    this.context = context;
    this.certificates = new Certificates(context);
    this.store = store;
    this.host = host;
  }

  /** Handles a batch that the lane's owner sent. Returns false if no correct orderer sends it. */
  public boolean acceptBatch(int senderId, BatchPayload message) {
    BatchDescriptor batch = message.getBatch();
    if (batch.getLaneId() != senderId || !certificates.isWellFormed(batch)) {
      return false;
    }
    BatchId id = BatchId.of(batch);
    if (store.getTip().getCursors().hasPassed(id)) {
      return true;
    }
    PayloadStore.LiveBatch stored = store.getPayloads().findBatch(id);
    if (!chargeRate(senderId) || (stored == null && !isWithinBudget(senderId))) {
      context.getMetrics().countEvent("batch_over_budget");
      return true;
    }
    if (stored == null) {
      if (!Certificates.matchesPayload(message)) {
        return false;
      }
      store.getPayloads().storeBatch(batch, message.getPayload());
    } else if (!stored.descriptor().equals(batch)) {
      return false;
    }
    Lane lane = getLane(senderId);
    if (lane.deferredBatches.put(id, batch) == null) {
      acknowledgeDeferredBatches(lane);
    }
    return true;
  }

  private void acknowledgeDeferredBatches(Lane lane) {
    while (!lane.deferredBatches.isEmpty()) {
      BatchDescriptor batch = lane.deferredBatches.firstEntry().getValue();
      // The others can certify a batch without this orderer, and then its payload is not kept here.
      boolean isStored = store.getPayloads().findPayload(batch) != null;
      long delayMs =
          isStored && context.getConfiguration().isByzantine()
              ? Math.max(
                  throttle.getDelayMs(batch.getLaneId(), context.getTimeMs()),
                  getWasteDelayMs(batch.getLaneId()))
              : 0;
      if (delayMs > 0) {
        context.getMetrics().countEvent("receipt_deferred");
        lane.deferralTimer.scheduleWithin(Math.min(delayMs, MAX_DEFERRAL_STEP_MS));
        return;
      }
      lane.deferredBatches.pollFirstEntry();
      if (isStored) {
        sendReceipt(batch);
      }
    }
  }

  private void sendReceipt(BatchDescriptor batch) {
    acknowledgeWhenDurable(
        batch,
        receipt ->
            context.send(
                batch.getLaneId(),
                OrdererMessage.newBuilder()
                    .setAcknowledgement(
                        BatchAcknowledgement.newBuilder().setBatch(batch).setReceipt(receipt))));
  }

  void acceptOwnBatch(
      BatchDescriptor batch, ByteString payload, Consumer<StorageReceipt> onReceipt) {
    getLane(context.getSelfId()).lastBatchTimeMs = context.getTimeMs();
    if (store.getPayloads().findPayload(batch) == null) {
      store.getPayloads().storeBatch(batch, payload);
    }
    acknowledgeWhenDurable(batch, onReceipt);
  }

  long getWasteDelayMs(int laneId) {
    return wasteThrottle.getDelayMs(laneId, context.getTimeMs());
  }

  /** Returns the number of lanes that produced a batch recently. */
  int countActiveLanes() {
    long minTimeMs = context.getTimeMs() - ACTIVITY_TIMEOUT_MS;
    return (int) lanes.values().stream().filter(lane -> lane.lastBatchTimeMs > minTimeMs).count();
  }

  private void acknowledgeWhenDurable(BatchDescriptor batch, Consumer<StorageReceipt> onReceipt) {
    throttle.chargeBatch(batch, context.getTimeMs());
    wasteThrottle.chargeBatch(batch, context.getTimeMs());
    store
        .getPayloads()
        .requestSync(
            () -> {
              if (host.isCurrent() && store.getTip().getEpoch() == batch.getEpoch()) {
                onReceipt.accept(certificates.createReceipt(batch, host.getNetworkTimeMs()));
              }
            });
  }

  private boolean chargeRate(int laneId) {
    Lane lane = getLane(laneId);
    lane.lastBatchTimeMs = context.getTimeMs();
    return lane.batchRate.tryAcquire(1, lane.lastBatchTimeMs);
  }

  private Lane getLane(int laneId) {
    return lanes.computeIfAbsent(laneId, _ -> new Lane(context.getTimeMs()));
  }

  private boolean isWithinBudget(int laneId) {
    PayloadStore.LaneUsage usage = store.getPayloads().getLaneUsage(context.getEpoch(), laneId);
    return usage.batchCount() < WINDOWS_PER_BUDGET * OwnLane.MAX_BATCHES_IN_FLIGHT
        && usage.sizeBytes()
            < WINDOWS_PER_BUDGET * context.getEnvironment().settings().laneWindowBytes();
  }
}
