package org.wuhollow.orderer.lane;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.orderer.admission.AdmissionQueue;
import org.wuhollow.orderer.admission.StallTracker;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.replication.BatchAcknowledgement;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.StorageAck;

/** Cuts this orderer's bundles into batches and replicates each until it is in a final block. */
public final class OwnLane {
  static final int MAX_BATCHES_IN_FLIGHT = 256;
  static final int MAX_BATCHES_PER_SECOND = 300;

  /** The batching window grows with the active lanes, to bound the network's total batch rate. */
  private static final long WINDOW_PER_ACTIVE_LANE_MS = 3;

  private static final long MIN_WINDOW_MS = 5;
  private static final long MAX_WINDOW_MS = 20;
  private static final int BATCHES_PER_FULL_BLOCK = 4;

  /**
   * A batch leaves this share of the window earlier or later, together with a consensus message.
   */
  private static final double WINDOW_TOLERANCE = 0.25;

  /** A batch that is ordered early needs no sync and no further envelope of its own. */
  private static final double EARLY_BATCH_WINDOW_TOLERANCE = 0.5;

  /**
   * An incarnation uses this fraction of its window until one of its batches is final, so that
   * repeated crashes do not fill the lane's budget with batches that are never decided.
   */
  private static final int INITIAL_WINDOW_DIVISOR = 8;

  /** A client can declare many transactions in a few bytes. */
  private static final long MIN_BURST_BYTES_PER_TRANSACTION = 256;

  /** No batch is cut while an earlier one has been uncertified for this long. */
  private static final long MAX_CERTIFICATION_DELAY_MS = 500;

  /**
   * Nor while an earlier one is not final this long after the block timeout. The byte window alone
   * would let admitted bundles wait many seconds on orderers that lack CPU.
   */
  private static final long MAX_ORDERING_DELAY_MS = 1_500;

  private static final long RETRANSMISSION_CHECK_MS = 100;
  private static final long MIN_RETRANSMISSION_DELAY_MS = 400;
  private static final long MAX_RETRANSMISSION_DELAY_MS = 1_600;
  private static final int INCARNATION_RANDOM_BITS = 20;

  private static final class InFlightBatch {
    final BatchPayload message;
    final long cutTimeMs;

    /** The undelivered bytes at the cut, with this batch's. */
    final long queuedBytes;

    final Map<Integer, StorageAck> acks = new TreeMap<>();
    @Nullable BatchCertificate certificate;
    boolean isDelivered;
    long sendTimeMs;
    long retransmissionDelayMs = MIN_RETRANSMISSION_DELAY_MS;

    InFlightBatch(BatchPayload message, long cutTimeMs, long queuedBytes) {
      this.queuedBytes = queuedBytes;
      this.message = message;
      this.cutTimeMs = cutTimeMs;
      this.sendTimeMs = cutTimeMs;
    }
  }

  private final EpochContext context;
  private final Certificates certificates;
  private final BlockStore store;
  private final AdmissionQueue queue;
  private final BatchAcceptor acceptor;
  private final BooleanSupplier isCurrent;
  private final Consumer<BatchPayload> onStored;
  private final ObjLongConsumer<BatchCertificate> onCertified;
  private final CoalescingTimer cutTimer;
  private final CoalescingTimer earlyCutTimer;
  private final CoalescingTimer retransmissionTimer;
  private final TokenBucket batchRate;
  private final LinkWindow linkWindow;
  private final NavigableMap<Long, InFlightBatch> batchesBySequence = new TreeMap<>();

  /** Bundles of an abandoned incarnation or epoch. They precede those in the queue. */
  private final Deque<AdmissionQueue.Entry> carriedBundles = new ArrayDeque<>();

  /** 0 until the first batch is cut. */
  private long incarnation;

  private long lastSequence;
  private long inFlightBytes;
  private long lastCutTimeMs;
  private long lastCheckTimeMs;
  private long lastFinalTimeMs;

  /** When a batch was last certified that had become overdue while no block was finalized. */
  private long lastStallEndTimeMs;

  /** The highest sequence number of this incarnation that each orderer has acknowledged. */
  private final Map<Integer, Long> acknowledgedSequences = new HashMap<>();

  public OwnLane(
      EpochContext context,
      BlockStore store,
      AdmissionQueue queue,
      BatchAcceptor acceptor,
      BooleanSupplier isCurrent,
      Consumer<BatchPayload> onStored,
      ObjLongConsumer<BatchCertificate> onCertified) {
    this.context = context;
    this.certificates = new Certificates(context);
    this.store = store;
    this.queue = queue;
    this.acceptor = acceptor;
    this.isCurrent = isCurrent;
    this.onStored = onStored;
    this.onCertified = onCertified;
    cutTimer =
        new CoalescingTimer(context.getScheduler(), () -> cutBatches(1 + getWindowTolerance()));
    earlyCutTimer =
        new CoalescingTimer(context.getScheduler(), () -> cutBatches(1 - getWindowTolerance()));
    retransmissionTimer = new CoalescingTimer(context.getScheduler(), this::checkBatches);
    batchRate = new TokenBucket(MAX_BATCHES_PER_SECOND, MAX_BATCHES_IN_FLIGHT, context.getTimeMs());
    linkWindow = new LinkWindow(context.getEnvironment().settings().laneWindowBytes());
    lastCutTimeMs = context.getTimeMs() - 2 * MAX_WINDOW_MS;
    lastFinalTimeMs = context.getTimeMs();
    lastStallEndTimeMs = lastFinalTimeMs;
  }

  /** Schedules the next batch, if bundles wait. */
  public void scheduleCut() {
    if (hasBundles()) {
      cutTimer.scheduleWithin(getCutDelayMs(1 + getWindowTolerance()));
    }
  }

  /**
   * Cuts a batch that is nearly due, so that it shares the envelopes of a message about to be sent.
   */
  public void scheduleEarlyCut() {
    if (hasBundles()) {
      earlyCutTimer.scheduleWithin(0);
    }
  }

  /** Returns the bundles of the batches that are not final, and forgets the batches. */
  public List<AdmissionQueue.Entry> removeUnorderedBundles() {
    List<AdmissionQueue.Entry> entries = new ArrayList<>();
    for (InFlightBatch batch : batchesBySequence.values()) {
      for (ByteString bundle : Batches.decode(batch.message.getPayload())) {
        entries.add(
            new AdmissionQueue.Entry(bundle, Bundle.readTransactionCount(bundle), batch.cutTimeMs));
      }
    }
    entries.addAll(carriedBundles);
    carriedBundles.clear();
    batchesBySequence.clear();
    inFlightBytes = 0;
    context.getMetrics().setBacklog(OrdererMetrics.Backlog.LANE_BYTES, 0);
    incarnation = 0;
    return entries;
  }

  public void addCarriedBundles(List<AdmissionQueue.Entry> entries) {
    carriedBundles.addAll(entries);
    scheduleCut();
  }

  /** Returns whether every admitted bundle is in a final block. */
  public boolean isDrained() {
    return !hasBundles() && batchesBySequence.isEmpty();
  }

  private boolean hasBundles() {
    return !carriedBundles.isEmpty() || !queue.isEmpty();
  }

  private double getWindowTolerance() {
    return acceptor.isOrderedEarly(context.getSelfId())
        ? EARLY_BATCH_WINDOW_TOLERANCE
        : WINDOW_TOLERANCE;
  }

  private long getCutDelayMs(double windowShare) {
    long nowMs = context.getTimeMs();
    boolean isFull =
        !carriedBundles.isEmpty()
            || queue.getTransactionCount() >= getTargetTransactionCount()
            || queue.getSizeBytes() >= getTargetBytes();
    long windowMs =
        Math.round(
            windowShare
                * context.getIntervalFactor()
                * Math.clamp(
                    acceptor.countActiveLanes() * WINDOW_PER_ACTIVE_LANE_MS,
                    MIN_WINDOW_MS,
                    MAX_WINDOW_MS));
    long limitDelayMs =
        Math.max(batchRate.getDelayMs(nowMs), acceptor.getAllocationDelayMs(context.getSelfId()));
    return Math.max(limitDelayMs, isFull ? 0 : lastCutTimeMs + windowMs - nowMs);
  }

  private int getTargetTransactionCount() {
    return context.getLimits().getMaxBlockTransactions() / BATCHES_PER_FULL_BLOCK;
  }

  private int getTargetBytes() {
    return context.getLimits().getMaxBlockBytes() / BATCHES_PER_FULL_BLOCK;
  }

  private void cutBatches(double windowShare) {
    while (hasBundles() && isCurrent.getAsBoolean() && hasWindowSpace()) {
      if (getCutDelayMs(windowShare) > 0) {
        scheduleCut();
        return;
      }
      List<ByteString> bundles = removeBundlesForBatch();
      if (!bundles.isEmpty()) {
        startBatch(Batches.encode(bundles));
      }
    }
  }

  private boolean hasWindowSpace() {
    int divisor =
        getFinalCursor().incarnation() == incarnation && incarnation > 0
            ? 1
            : INITIAL_WINDOW_DIVISOR;
    return inFlightBytes < context.getEnvironment().settings().laneWindowBytes() / divisor
        && batchesBySequence.size() < MAX_BATCHES_IN_FLIGHT / divisor
        && batchesBySequence.values().stream().noneMatch(this::isOverdue)
        && isWithinBurstLimit()
        && countUndeliveredBytes() < linkWindow.getSizeBytes();
  }

  /** A single orderer certifies its batches without delivering them. */
  private long countUndeliveredBytes() {
    long sizeBytes = 0;
    for (InFlightBatch batch : batchesBySequence.values()) {
      if (!batch.isDelivered && batch.certificate == null) {
        sizeBytes += batch.message.getPayload().size();
      }
    }
    return sizeBytes;
  }

  /**
   * Lets the uncertified bytes grow only with the certified ones, as in TCP's slow start. A burst
   * of the whole window would queue ahead of this orderer's votes and proposals.
   */
  private boolean isWithinBurstLimit() {
    long excessBytes = 0;
    for (InFlightBatch batch : batchesBySequence.values()) {
      BatchDescriptor descriptor = batch.message.getBatch();
      long sizeBytes =
          Math.max(
              descriptor.getSizeBytes(),
              MIN_BURST_BYTES_PER_TRANSACTION * descriptor.getTransactionCount());
      excessBytes += batch.certificate == null ? sizeBytes : -sizeBytes;
    }
    return excessBytes < getBurstBytes();
  }

  private long getBurstBytes() {
    return context.getEnvironment().settings().laneWindowBytes() / INITIAL_WINDOW_DIVISOR;
  }

  /**
   * Returns whether the queued bundles wait for the slowest orderer of a quorum, and not for
   * capacity. A refusal would only send their clients to an orderer that waits too.
   */
  private boolean isStalled() {
    if (hasWindowSpace() || mayBeIsolated()) {
      return false;
    }
    return context.getTimeMs() - lastFinalTimeMs >= StallTracker.LONG_STALL_MS
        || batchesBySequence.values().stream()
            .filter(this::isOverdue)
            .anyMatch(
                batch ->
                    batch.cutTimeMs < lastStallEndTimeMs || queue.getSizeBytes() < getBurstBytes());
  }

  /** Returns whether the other orderers may be making progress without this one. */
  private boolean mayBeIsolated() {
    for (InFlightBatch batch : batchesBySequence.values()) {
      if (batch.certificate == null && isOverdue(batch)) {
        int silentCount = context.getOrdererIds().size() - batch.acks.size();
        return silentCount >= context.getConfiguration().getOrdererQuorum();
      }
    }
    return context.getTimeMs() - Math.max(lastFinalTimeMs, lastStallEndTimeMs)
        > MAX_ORDERING_DELAY_MS;
  }

  private boolean isOverdue(InFlightBatch batch) {
    long maxAgeMs =
        batch.certificate == null
            ? MAX_CERTIFICATION_DELAY_MS
            : MAX_ORDERING_DELAY_MS + context.getLimits().getBlockTimeoutMs();
    return context.getTimeMs() - batch.cutTimeMs > maxAgeMs;
  }

  private List<ByteString> removeBundlesForBatch() {
    Limits limits = context.getLimits();
    List<ByteString> bundles = new ArrayList<>();
    long maxBytes = Math.min(getTargetBytes(), linkWindow.getSizeBytes() - countUndeliveredBytes());
    long transactionCount = 0;
    long sizeBytes = 0;
    while (hasBundles()) {
      AdmissionQueue.Entry entry =
          carriedBundles.isEmpty() ? queue.getNext() : carriedBundles.getFirst();
      long framedBytes = (long) entry.bundle().size() + Integer.BYTES;
      if (!bundles.isEmpty()
          && (transactionCount + entry.transactionCount() > getTargetTransactionCount()
              || sizeBytes + framedBytes > maxBytes)) {
        break;
      }
      var _ =
          carriedBundles.isEmpty()
              ? queue.removeNext(context.getTimeMs())
              : carriedBundles.removeFirst();
      // A bundle that was admitted in an earlier epoch can exceed this epoch's limits.
      if (entry.transactionCount() <= limits.getMaxBundleTransactions()
          && entry.bundle().size()
              <= context.getConfiguration().getMaxBundleBytes(entry.transactionCount())) {
        bundles.add(entry.bundle());
        transactionCount += entry.transactionCount();
        sizeBytes += framedBytes;
        context
            .getMetrics()
            .recordStage(
                OrdererMetrics.Stage.ADMISSION, context.getTimeMs() - entry.admissionTimeMs());
      }
    }
    return bundles;
  }

  private void startBatch(ByteString payload) {
    if (incarnation == 0) {
      incarnation = drawIncarnation();
      lastSequence = 0;
      acknowledgedSequences.clear();
    }
    if (batchesBySequence.isEmpty()) {
      lastCheckTimeMs = context.getTimeMs();
    }
    BatchDescriptor descriptor =
        Certificates.describeBatch(
            new BatchId(context.getEpoch(), context.getSelfId(), incarnation, ++lastSequence),
            payload);
    lastCutTimeMs = context.getTimeMs();
    batchRate.charge(1);
    BatchPayload.Builder message =
        BatchPayload.newBuilder().setBatch(descriptor).setPayload(payload);
    if (certificates.allowsEarlyBatches()) {
      message.setOwnerAck(certificates.createAck(descriptor));
    }
    InFlightBatch batch =
        new InFlightBatch(message.build(), lastCutTimeMs, countUndeliveredBytes() + payload.size());
    batchesBySequence.put(lastSequence, batch);
    inFlightBytes += payload.size();
    context.getMetrics().recordBatch(descriptor.getTransactionCount());
    context.getMetrics().setBacklog(OrdererMetrics.Backlog.LANE_BYTES, inFlightBytes);
    context.broadcast(OrdererMessage.newBuilder().setBatch(batch.message));
    storeOwnBatch(batch);
    onStored.accept(batch.message);
    retransmissionTimer.scheduleWithin(RETRANSMISSION_CHECK_MS);
  }

  /**
   * Returns an incarnation above all that this orderer knows of. After the loss of a disk the clock
   * keeps it above the others too, and the random bits keep it distinct if the clock is wrong.
   */
  private long drawIncarnation() {
    long highestKnown =
        Math.max(
            getFinalCursor().incarnation(),
            store.getPayloads().getHighestIncarnation(context.getEpoch(), context.getSelfId()));
    long prefix =
        Math.max(
            context.getScheduler().getWallTimeMs() / 1000,
            (highestKnown >> INCARNATION_RANDOM_BITS) + 1);
    return (prefix << INCARNATION_RANDOM_BITS)
        | context.getEnvironment().random().nextInt(1 << INCARNATION_RANDOM_BITS);
  }

  private BatchId getFinalCursor() {
    return store.getTip().getCursors().getCursor(context.getSelfId());
  }

  private void storeOwnBatch(InFlightBatch batch) {
    acceptor.acceptOwnBatch(
        batch.message.getBatch(), batch.message.getPayload(), ack -> addAck(batch, ack));
  }

  /** Returns false if no correct orderer sends {@code acknowledgement}. */
  public boolean acceptAcknowledgement(int senderId, BatchAcknowledgement acknowledgement) {
    InFlightBatch batch = batchesBySequence.get(acknowledgement.getBatch().getSequence());
    if (batch == null || !batch.message.getBatch().equals(acknowledgement.getBatch())) {
      return true;
    }
    acknowledgedSequences.merge(senderId, acknowledgement.getBatch().getSequence(), Math::max);
    if (batch.certificate != null || batch.acks.containsKey(senderId)) {
      return true;
    }
    StorageAck ack = acknowledgement.getAck();
    if (ack.getOrdererId() != senderId || !certificates.verifyAck(batch.message.getBatch(), ack)) {
      return false;
    }
    if (!batch.isDelivered) {
      batch.isDelivered = true;
      linkWindow.recordDelivery(
          batch.message.getPayload().size(),
          batch.queuedBytes,
          context.getTimeMs() - batch.cutTimeMs);
      scheduleCut();
    }
    addAck(batch, ack);
    return true;
  }

  private void addAck(InFlightBatch batch, StorageAck ack) {
    if (batch.certificate != null) {
      return;
    }
    batch.acks.put(ack.getOrdererId(), ack);
    acknowledgedSequences.merge(
        ack.getOrdererId(), batch.message.getBatch().getSequence(), Math::max);
    if (batch.acks.size() < context.getConfiguration().getOrdererQuorum()) {
      return;
    }
    BatchCertificate certificate =
        BatchCertificate.newBuilder()
            .setBatch(batch.message.getBatch())
            .addAllAcks(batch.acks.values())
            .build();
    if (isOverdue(batch) && context.getTimeMs() - lastFinalTimeMs >= StallTracker.LONG_STALL_MS) {
      lastStallEndTimeMs = context.getTimeMs();
    }
    batch.certificate = certificate;
    batch.sendTimeMs = context.getTimeMs();
    context
        .getMetrics()
        .recordStage(OrdererMetrics.Stage.CERTIFICATION, batch.sendTimeMs - batch.cutTimeMs);

    onCertified.accept(certificate, batch.sendTimeMs - batch.cutTimeMs);
    scheduleCut();
  }

  private void checkBatches() {
    long nowMs = context.getTimeMs();
    if (isStalled()) {
      queue.getStalls().recordStall(nowMs - lastCheckTimeMs, nowMs);
    }
    lastCheckTimeMs = nowMs;
    InFlightBatch lastUncertified =
        batchesBySequence.descendingMap().values().stream()
            .filter(batch -> batch.certificate == null)
            .findFirst()
            .orElse(null);
    for (InFlightBatch batch : batchesBySequence.values()) {
      if (nowMs - batch.sendTimeMs >= batch.retransmissionDelayMs
          && retransmit(batch, /* isProbe= */ batch.equals(lastUncertified))) {
        batch.sendTimeMs = nowMs;
        batch.retransmissionDelayMs =
            Math.min(2 * batch.retransmissionDelayMs, MAX_RETRANSMISSION_DELAY_MS);
      }
    }
    if (!batchesBySequence.isEmpty()) {
      retransmissionTimer.scheduleWithin(RETRANSMISSION_CHECK_MS);
    }
  }

  /**
   * Returns whether anything was sent. An orderer acknowledges in order, so only the
   * acknowledgement of a later batch shows a loss. Copies would delay a slow orderer further, and
   * it gets only the last batch, as a probe.
   */
  private boolean retransmit(InFlightBatch batch, boolean isProbe) {
    if (batch.certificate != null) {
      context.broadcast(OrdererMessage.newBuilder().setCertificate(batch.certificate));
      return true;
    }
    long sequence = batch.message.getBatch().getSequence();
    List<Integer> recipientIds =
        context.getOrdererIds().stream()
            .filter(id -> !batch.acks.containsKey(id))
            .filter(id -> isProbe || acknowledgedSequences.getOrDefault(id, 0L) > sequence)
            .toList();
    for (int ordererId : recipientIds) {
      if (ordererId == context.getSelfId()) {
        storeOwnBatch(batch);
      } else {
        context.send(ordererId, OrdererMessage.newBuilder().setBatch(batch.message));
      }
    }
    if (!recipientIds.isEmpty()) {
      context.getMetrics().countEvent("batch_retransmitted");
    }
    return !recipientIds.isEmpty();
  }

  /** Releases the batches that the store's head has made final. */
  public void releaseFinalBatches() {
    lastFinalTimeMs = context.getTimeMs();
    BatchId cursor = getFinalCursor();
    if (incarnation > 0
        && cursor.compareTo(
                new BatchId(context.getEpoch(), context.getSelfId(), incarnation, lastSequence))
            > 0) {
      // A batch of an earlier run, which this disk does not remember, has overtaken the lane.
      addCarriedBundles(removeUnorderedBundles());
    }
    while (cursor.incarnation() == incarnation
        && !batchesBySequence.isEmpty()
        && batchesBySequence.firstKey() <= cursor.sequence()) {
      inFlightBytes -= batchesBySequence.pollFirstEntry().getValue().message.getPayload().size();
    }
    context.getMetrics().setBacklog(OrdererMetrics.Backlog.LANE_BYTES, inFlightBytes);
    scheduleCut();
  }
}
