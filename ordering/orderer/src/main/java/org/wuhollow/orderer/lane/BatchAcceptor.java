package org.wuhollow.orderer.lane;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.wuhollow.orderer.admission.LaneAllocator;
import org.wuhollow.orderer.admission.LaneBatch;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.orderer.store.PayloadStore;
import org.wuhollow.orderer.store.PayloadSyncer;
import org.wuhollow.protocol.replication.BatchAcknowledgement;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.StorageAck;

/** Stores the lanes' batches within their budgets, and acknowledges one digest per position. */
public final class BatchAcceptor {

  private static final long ACTIVITY_TIMEOUT_MS = 200;

  /** A deferred acknowledgement is checked this often, because the limit can rise meanwhile. */
  private static final long MAX_DEFERRAL_STEP_MS = 100;

  private final class Lane {
    /**
     * Stored batches whose acknowledgements wait for the allocator. The lane's budget bounds them.
     */
    final NavigableMap<BatchId, BatchDescriptor> deferredBatches = new TreeMap<>();

    final CoalescingTimer deferralTimer =
        new CoalescingTimer(context.getScheduler(), () -> acknowledgeDeferredBatches(this));

    final TokenBucket batchRate;
    long lastBatchTimeMs = Long.MIN_VALUE;

    /** No decision then waits for the acknowledgements, so they can share syncs and envelopes. */
    boolean isOrderedEarly;

    Lane(long nowMs) {
      batchRate =
          new TokenBucket(
              2.0 * OwnLane.MAX_BATCHES_PER_SECOND, 2.0 * OwnLane.MAX_BATCHES_IN_FLIGHT, nowMs);
    }
  }

  private final EpochContext context;
  private final Certificates certificates;
  private final BlockStore store;
  private final LaneAllocator allocator;
  private final BooleanSupplier isCurrent;
  private final BiConsumer<BatchDescriptor, StorageAck> ackListener;
  private final Map<Integer, Lane> lanes = new TreeMap<>();

  public BatchAcceptor(
      EpochContext context,
      BlockStore store,
      LaneAllocator allocator,
      BooleanSupplier isCurrent,
      BiConsumer<BatchDescriptor, StorageAck> ackListener) {
    this.ackListener = ackListener;
    this.allocator = allocator;
    this.context = context;
    this.certificates = new Certificates(context);
    this.store = store;
    this.isCurrent = isCurrent;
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
    boolean isNewPosition = !store.getPayloads().hasBatchAt(id);
    if (!chargeRate(senderId) || (isNewPosition && getBudgetUsage(senderId) >= 1)) {
      context.getMetrics().countEvent("batch_over_budget");
      return true;
    }
    if (isNewPosition) {
      if (!Certificates.matchesPayload(message)) {
        return false;
      }
      store.getPayloads().storeBatch(batch, message.getPayload());
    } else if (store.getPayloads().findPayload(batch) == null) {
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
      ByteString payload = store.getPayloads().findPayload(batch);
      long delayMs = payload == null ? 0 : getAllocationDelayMs(batch.getLaneId());
      if (delayMs > 0) {
        context.getMetrics().countEvent("receipt_deferred");
        lane.deferralTimer.scheduleWithin(Math.min(delayMs, MAX_DEFERRAL_STEP_MS));
        return;
      }
      lane.deferredBatches.pollFirstEntry();
      if (payload != null) {
        chargeBatch(batch, payload);
        acknowledgeWhenDurable(batch, ack -> sendAck(batch, ack));
      }
    }
  }

  private void sendAck(BatchDescriptor batch, StorageAck ack) {
    OrdererMessage.Builder message =
        OrdererMessage.newBuilder()
            .setAcknowledgement(BatchAcknowledgement.newBuilder().setBatch(batch).setAck(ack));
    if (isOrderedEarly(batch.getLaneId())) {
      context.sendDeferred(batch.getLaneId(), message);
    } else {
      context.send(batch.getLaneId(), message);
    }
  }

  public void recordFinalBlock(
      long height, List<BatchCertificate> ordered, List<ByteString> payloads) {
    List<LaneBatch> batches = new ArrayList<>();
    for (BatchCertificate certificate : ordered) {
      LaneBatch batch =
          LaneBatch.of(
              certificate.getBatch(),
              payloads.get(batches.size()),
              certificates.isEarlyBatch(certificate));
      getLane(batch.laneId()).isOrderedEarly = batch.isEarly();
      batches.add(batch);
    }
    allocator.recordFinalBlock(height, batches, context.getTimeMs());
  }

  /** Returns whether the batch is stored, and nothing limits its lane. */
  public boolean isUnthrottled(BatchDescriptor batch) {
    return store.getPayloads().findPayload(batch) != null
        && getLane(batch.getLaneId()).deferredBatches.isEmpty()
        && !allocator.isSuspected(batch.getLaneId());
  }

  void acceptOwnBatch(BatchDescriptor batch, ByteString payload, Consumer<StorageAck> onAck) {
    getLane(context.getSelfId()).lastBatchTimeMs = context.getTimeMs();
    if (store.getPayloads().findPayload(batch) == null) {
      store.getPayloads().storeBatch(batch, payload);
    }
    chargeBatch(batch, payload);
    acknowledgeWhenDurable(batch, onAck);
  }

  private void chargeBatch(BatchDescriptor batch, ByteString payload) {
    if (context.getConfiguration().isByzantine()) {
      allocator.chargeBatch(
          LaneBatch.of(batch, payload, /* isEarly= */ false), context.getTimeMs());
    }
  }

  long getAllocationDelayMs(int laneId) {
    return context.getConfiguration().isByzantine()
        ? allocator.getDelayMs(laneId, context.getTimeMs())
        : 0;
  }

  /** Returns the number of lanes that produced a batch recently. */
  int countActiveLanes() {
    long minTimeMs = context.getTimeMs() - ACTIVITY_TIMEOUT_MS;
    return (int) lanes.values().stream().filter(lane -> lane.lastBatchTimeMs > minTimeMs).count();
  }

  private void acknowledgeWhenDurable(BatchDescriptor batch, Consumer<StorageAck> onAck) {

    Runnable acknowledge =
        () -> {
          if (isCurrent.getAsBoolean() && store.getTip().getEpoch() == batch.getEpoch()) {
            StorageAck ack = certificates.createAck(batch);
            onAck.accept(ack);
            ackListener.accept(batch, ack);
          }
        };
    PayloadSyncer syncer = store.getPayloads().getSyncer();
    if (isOrderedEarly(batch.getLaneId())) {
      syncer.requestDeferredSync(batch.getSizeBytes(), acknowledge);
    } else {
      syncer.requestSync(acknowledge);
    }
  }

  /** Returns whether the lane's last final batch was ordered without its certificate. */
  public boolean isOrderedEarly(int laneId) {
    return getLane(laneId).isOrderedEarly;
  }

  private boolean chargeRate(int laneId) {
    Lane lane = getLane(laneId);
    lane.lastBatchTimeMs = context.getTimeMs();
    return lane.batchRate.tryAcquire(1, lane.lastBatchTimeMs);
  }

  private Lane getLane(int laneId) {
    return lanes.computeIfAbsent(laneId, _ -> new Lane(context.getTimeMs()));
  }

  /** Returns the share of its budget that the lane's stored batches occupy. */
  public double getBudgetUsage(int laneId) {
    PayloadStore.LaneUsage usage = store.getPayloads().getLaneUsage(context.getEpoch(), laneId);
    return Math.max(
            (double) usage.batchCount() / OwnLane.MAX_BATCHES_IN_FLIGHT,
            (double) usage.sizeBytes() / context.getEnvironment().settings().laneWindowBytes())
        / PayloadStore.WINDOWS_PER_BUDGET;
  }
}
