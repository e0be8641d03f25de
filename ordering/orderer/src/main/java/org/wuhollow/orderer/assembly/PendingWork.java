package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.BlockTime;
import org.wuhollow.orderer.chain.LaneCursors;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.lane.BatchAcceptor;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.Encodings;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.store.PayloadStore;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;

/**
 * The certificates and the configuration update that wait for a decision. A leader makes values of
 * them; a follower forwards overdue ones to the leader and measures their age.
 *
 * <p>A certificate is kept only while its batch is stored here. The lanes' budgets therefore bound
 * the items, none is evicted, and a leader can get every batch that a correct follower forwards.
 */
public final class PendingWork {
  static final int MAX_CERTIFICATES_PER_VALUE = 256;

  /**
   * A faulty lane can fill the leader's budget with uncertified batches, and have up to two more
   * budgets certified by the other orderers.
   */
  private static final int LEADER_BUDGET_FACTOR = 3;

  private static final int MAX_FORWARDED_PER_LANE = 32;
  private static final int FIELD_OVERHEAD_BYTES = 8;

  /** Exceeds a normal decision time, so that nothing is forwarded under a correct leader. */
  private static final long FORWARDING_DELAY_MS = 250;

  /**
   * Idle time that counts toward later block timeouts. Transactions that arrive close together in a
   * nearly idle network then do not wait, and the mean rate of partial blocks keeps its bound.
   */
  private static final long MAX_PARTIAL_BLOCK_CREDIT_MS = 75;

  /** Far below {@link #FORWARDING_DELAY_MS}, which must cover it. */
  private static final long MAX_TIMEOUT_EXTENSION_MS = 25;

  /**
   * Under bft, each block costs three rounds between all orderers. Where a decision lasts several
   * block timeouts, a longer interval saves much of that and adds little to the latency.
   * journal/orderer-packets.md has both sides.
   */
  private static final double EXTENSION_PER_UNDECIDED_VALUE = 1.0 / 3;

  private static final long FORWARDING_REPEAT_MS = 500;
  private static final long FORWARDING_CHECK_MS = 50;
  private static final long CLOCK_RETRY_MS = 50;
  private static final long NEVER = Long.MAX_VALUE;

  /** The largest configuration update that fits into a value. */
  public static final int MAX_UPDATE_BYTES =
      ConsensusApplication.MAX_VALUE_BYTES - FIELD_OVERHEAD_BYTES;

  private static final class Item {
    final OrdererMessage message;
    final long arrivalTimeMs;
    long firstForwardingTimeMs = NEVER;
    long lastForwardingTimeMs;

    /** Most certificates are never needed, because their batches are ordered early. */
    boolean needsVerification;

    Item(OrdererMessage.Builder message, long arrivalTimeMs) {
      this.message = message.build();
      this.arrivalTimeMs = arrivalTimeMs;
    }

    BatchCertificate getCertificate() {
      return message.getCertificate();
    }
  }

  private final EpochContext context;
  private final Certificates certificates;
  private final BlockAssembler assembler;
  private final PayloadStore payloads;
  private final PayloadFetcher fetcher;
  private final BatchAcceptor acceptor;
  private final EarlyBatches earlyBatches;
  private final CoalescingTimer announcementTimer;
  private final CoalescingTimer forwardingTimer;
  private final Map<Integer, NavigableMap<BatchId, Item>> itemsByLane = new TreeMap<>();

  /** Their certificates are verified on arrival. */
  private final Set<Integer> forgingLaneIds = new HashSet<>();

  private @Nullable Item update;
  private int leaderId;
  private long view;

  /** The lanes' positions after the last value that this orderer has accepted in this view. */
  private LaneCursors proposedCursors;

  private int firstLaneIndex;
  private long nextPartialBlockTimeMs = Long.MIN_VALUE;

  /** {@code onWorkPending} runs from a timer, never inside a method of this object. */
  public PendingWork(
      EpochContext context,
      BlockAssembler assembler,
      PayloadStore payloads,
      PayloadFetcher fetcher,
      BatchAcceptor acceptor,
      Runnable onWorkPending) {
    this.payloads = payloads;
    this.fetcher = fetcher;
    this.acceptor = acceptor;
    earlyBatches = new EarlyBatches(context);
    this.context = context;
    this.certificates = new Certificates(context);
    this.assembler = assembler;
    proposedCursors = getCursors();
    announcementTimer = new CoalescingTimer(context.getScheduler(), onWorkPending);
    forwardingTimer = new CoalescingTimer(context.getScheduler(), this::forwardOverdueItems);
  }

  /** Returns false if no correct orderer sends {@code certificate}. */
  public boolean acceptCertificate(int senderId, BatchCertificate certificate) {
    BatchDescriptor batch = certificate.getBatch();
    BatchId id = BatchId.of(batch);
    if (!certificates.isWellFormed(batch)) {
      return false;
    }
    if (getCursors().hasPassed(id) || findItem(id) != null) {
      return true;
    }
    boolean isStored = payloads.findPayload(batch) != null;
    if (!isStored && !mayFetch(id)) {
      return true;
    }
    if (isStored
        && senderId == id.laneId()
        && !forgingLaneIds.contains(senderId)
        && (leaderId != context.getSelfId() || earlyBatches.contains(id))) {
      addCertificate(certificate, /* needsVerification= */ true);
      return true;
    }
    boolean isRenewal = !isStored && fetcher.isFetchingUndecided(batch);
    if (!isRenewal && !certificates.verifyCertificate(certificate)) {
      return false;
    }
    if (isStored) {
      addVerifiedCertificate(certificate);
    } else {
      fetcher.fetchUndecidedPayload(certificate, senderId);
    }
    return true;
  }

  /**
   * Lets a leader propose a batch that its owner has sent. Returns false if its acknowledgement is
   * forged.
   */
  public boolean offerEarlyBatch(BatchPayload message) {
    BatchDescriptor batch = message.getBatch();
    BatchId id = BatchId.of(batch);
    if (leaderId != context.getSelfId()
        || !message.hasOwnerAck()
        || getCursors().hasPassed(id)
        || earlyBatches.contains(id)
        || earlyBatches.isPenalized(id.laneId())
        || !acceptor.isUnthrottled(batch)) {
      return true;
    }
    BatchCertificate early =
        BatchCertificate.newBuilder().setBatch(batch).addAcks(message.getOwnerAck()).build();
    if (!certificates.isEarlyBatch(early)
        || !certificates.verifyAck(batch, message.getOwnerAck())) {
      return false;
    }
    earlyBatches.addBatch(early);
    announceWork();
    return true;
  }

  public void recordPayloadRequest(int senderId, BatchDescriptor batch) {
    earlyBatches.recordRequest(senderId, batch);
  }

  private boolean mayFetch(BatchId id) {
    return getCursors().isNext(id)
        || acceptor.getBudgetUsage(id.laneId())
            < (leaderId == context.getSelfId() ? LEADER_BUDGET_FACTOR : 1);
  }

  /**
   * Only a leader that does not order the lane early needs a new certificate at once. A follower
   * keeps it to watch the leader.
   */
  public void publishOwnCertificate(BatchCertificate certificate) {
    OrdererMessage.Builder message = OrdererMessage.newBuilder().setCertificate(certificate);
    for (int ordererId : context.getOrdererIds()) {
      if (ordererId == leaderId && !acceptor.isOrderedEarly(context.getSelfId())) {
        context.send(ordererId, message);
      } else {
        context.sendDeferred(ordererId, message);
      }
    }
    addVerifiedCertificate(certificate);
  }

  /** The batch must be stored, unless its position has been passed. */
  public void addVerifiedCertificate(BatchCertificate certificate) {
    if (certificates.isEarlyBatch(certificate)) {
      announceWork();
    } else {
      addCertificate(certificate, /* needsVerification= */ false);
    }
  }

  private void addCertificate(BatchCertificate certificate, boolean needsVerification) {
    BatchId id = BatchId.of(certificate.getBatch());
    if (getCursors().hasPassed(id) || findItem(id) != null) {
      return;
    }
    Item item =
        new Item(OrdererMessage.newBuilder().setCertificate(certificate), context.getTimeMs());
    item.needsVerification = needsVerification;
    itemsByLane.computeIfAbsent(id.laneId(), _ -> new TreeMap<>()).put(id, item);
    announceWork();
  }

  boolean isVerified(BatchCertificate certificate) {
    Item item = findItem(BatchId.of(certificate.getBatch()));
    return item != null && item.getCertificate().equals(certificate) && verifyItem(item);
  }

  /** Removes an item whose certificate turns out to be invalid. */
  private boolean verifyItem(Item item) {
    if (item.needsVerification && !certificates.verifyCertificate(item.getCertificate())) {
      forgingLaneIds.add(item.getCertificate().getBatch().getLaneId());
      itemsByLane
          .values()
          .forEach(lane -> lane.remove(BatchId.of(item.getCertificate().getBatch())));
      return false;
    }
    item.needsVerification = false;
    return true;
  }

  boolean isPendingOrDecided(BatchDescriptor batch) {
    BatchId id = BatchId.of(batch);
    Item item = findItem(id);
    return getCursors().hasPassed(id)
        || earlyBatches.contains(id)
        || (item != null && item.getCertificate().getBatch().equals(batch));
  }

  long getDecidedSequence() {
    return assembler.getTip().metadata().decisionSequence();
  }

  int getLeaderId() {
    return leaderId;
  }

  /** Returns false if no correct orderer sends {@code signedUpdate}. */
  public boolean acceptUpdate(ByteString signedUpdate) {
    return update != null || validateUpdate(signedUpdate);
  }

  /** Keeps the first update: whichever is decided makes all others of this epoch stale. */
  public void addVerifiedUpdate(ByteString signedUpdate) {
    if (update == null) {
      update =
          new Item(
              OrdererMessage.newBuilder().setConfigurationUpdate(signedUpdate),
              context.getTimeMs());
      context.broadcast(update.message.toBuilder());
      announceWork();
    }
  }

  void announceWork() {
    announcementTimer.scheduleWithin(0);
    forwardingTimer.scheduleWithin(FORWARDING_CHECK_MS);
  }

  /** Returns whether {@code signedUpdate} fits into a value and has no padding. */
  public static boolean isCanonicalUpdate(ByteString signedUpdate) {
    return signedUpdate.size() <= MAX_UPDATE_BYTES
        && Encodings.parseCanonical(signedUpdate, SignedConfigurationUpdate.parser()) != null;
  }

  /** Keeps the update if it is valid. */
  boolean validateUpdate(ByteString signedUpdate) {
    if (update != null && update.message.getConfigurationUpdate().equals(signedUpdate)) {
      return true;
    }
    if (!isCanonicalUpdate(signedUpdate)) {
      return false;
    }
    try {
      var _ = context.getConfiguration().applyUpdate(signedUpdate);
    } catch (ConfigurationException | UnsupportedVersionException _) {
      return false;
    }
    addVerifiedUpdate(signedUpdate);
    return true;
  }

  /** See {@link ConsensusApplication#createValue}. */
  public @Nullable ByteString createValue(List<ByteString> undecidedValues) {
    LaneCursors cursors = computeCursorsAfter(undecidedValues);
    if (cursors == null) {
      return null;
    }
    OrderingValue.Builder value = OrderingValue.newBuilder();
    if (update != null) {
      if (context.getConfiguration().hasFeature(RulesFeature.TIMED_UPDATES)) {
        OptionalLong updateTimeMs = findNetworkTimeMs();
        if (updateTimeMs.isEmpty()) {
          return null;
        }
        value.setTimeMs(updateTimeMs.getAsLong());
      }
      return value
          .setConfigurationUpdate(update.message.getConfigurationUpdate())
          .build()
          .toByteString();
    }
    List<BatchCertificate> selected = interleaveLanes(cursors);
    long nowMs = context.getTimeMs();
    boolean isPartialBlockDue = nowMs >= nextPartialBlockTimeMs;
    if (!isPartialBlockDue && !selected.isEmpty()) {
      announcementTimer.scheduleWithin(nextPartialBlockTimeMs - nowMs);
      selected = selected.subList(0, countInFullBlocks(selected));
    }
    // The network time takes a pass over all peers, and most calls propose nothing.
    OptionalLong networkTimeMs = selected.isEmpty() ? OptionalLong.empty() : findNetworkTimeMs();
    if (networkTimeMs.isEmpty()) {
      return null;
    }
    if (isPartialBlockDue) {
      nextPartialBlockTimeMs =
          Math.max(nextPartialBlockTimeMs, nowMs - MAX_PARTIAL_BLOCK_CREDIT_MS)
              + computeBlockIntervalMs(undecidedValues.size());
      // The limits of a value can leave certificates for the next one.
      announcementTimer.scheduleWithin(0);
    }
    firstLaneIndex = (firstLaneIndex + 1) % context.getOrdererIds().size();
    if (BlockTime.isInValue(context.getConfiguration())) {
      value.setTimeMs(networkTimeMs.getAsLong());
    }
    proposedCursors = advanceCursors(cursors, selected);
    return value.addAllCertificates(selected).build().toByteString();
  }

  private long computeBlockIntervalMs(int undecidedCount) {
    long timeoutMs = context.getLimits().getBlockTimeoutMs();
    double extension = context.getIntervalFactor() - 1;
    if (context.getConfiguration().isByzantine()) {
      extension = Math.max(extension, undecidedCount * EXTENSION_PER_UNDECIDED_VALUE);
    }
    return timeoutMs
        + Math.min(MAX_TIMEOUT_EXTENSION_MS, (long) (timeoutMs * Math.min(1, extension)));
  }

  /** While the time is uncertain, returns none and schedules another attempt of the plugin. */
  OptionalLong findNetworkTimeMs() {
    OptionalLong timeMs = context.findCertainNetworkTimeMs();
    if (timeMs.isEmpty()) {
      announcementTimer.scheduleWithin(CLOCK_RETRY_MS);
    }
    return timeMs;
  }

  /** Returns null if the epoch ends with one of the values or has ended. */
  @Nullable LaneCursors computeCursorsAfter(List<ByteString> undecidedValues) {
    LaneCursors cursors = getCursors();
    for (ByteString bytes : undecidedValues) {
      OrderingValue value = BlockAssembler.parseAcceptedValue(bytes);
      if (!value.getConfigurationUpdate().isEmpty()) {
        return null;
      }
      cursors = advanceCursors(cursors, value.getCertificatesList());
    }
    return assembler.hasEpochEnded() ? null : cursors;
  }

  private static LaneCursors advanceCursors(
      LaneCursors initialCursors, List<BatchCertificate> ordered) {
    LaneCursors cursors = initialCursors;
    for (BatchCertificate certificate : ordered) {
      BatchId id = BatchId.of(certificate.getBatch());
      cursors = cursors.isNext(id) ? cursors.advanceTo(id) : cursors;
    }
    return cursors;
  }

  /** Takes one batch from each lane in turn, starting with another lane in each value. */
  private List<BatchCertificate> interleaveLanes(LaneCursors cursors) {
    List<Integer> laneIds = new ArrayList<>(context.getOrdererIds());
    Collections.rotate(laneIds, -firstLaneIndex);
    Deque<Iterator<BatchCertificate>> lanes = new ArrayDeque<>();
    laneIds.forEach(id -> lanes.add(listProposable(id, cursors).iterator()));
    List<BatchCertificate> selected = new ArrayList<>();
    long sizeBytes = 2 * FIELD_OVERHEAD_BYTES; // The time.
    while (!lanes.isEmpty() && selected.size() < MAX_CERTIFICATES_PER_VALUE) {
      Iterator<BatchCertificate> lane = lanes.removeFirst();
      if (lane.hasNext()) {
        BatchCertificate certificate = lane.next();
        sizeBytes += certificate.getSerializedSize() + FIELD_OVERHEAD_BYTES;
        if (sizeBytes > ConsensusApplication.MAX_VALUE_BYTES) {
          break;
        }
        selected.add(certificate);
        lanes.add(lane);
      }
    }
    return selected;
  }

  private List<BatchCertificate> listProposable(int laneId, LaneCursors cursors) {
    List<BatchCertificate> proposable = earlyBatches.listSuccessors(cursors.getCursor(laneId));
    LaneCursors advanced =
        proposable.isEmpty()
            ? cursors
            : cursors.advanceTo(BatchId.of(proposable.getLast().getBatch()));
    listOrderableItems(laneId, advanced, MAX_CERTIFICATES_PER_VALUE).stream()
        .takeWhile(this::verifyItem)
        .forEach(item -> proposable.add(item.getCertificate()));
    return proposable;
  }

  /** Returns the items that can follow the lane's cursor, in order and without a gap. */
  private List<Item> listOrderableItems(int laneId, LaneCursors cursors, int maxCount) {
    List<Item> items = new ArrayList<>();
    BatchId cursor = cursors.getCursor(laneId);
    NavigableMap<BatchId, Item> lane =
        itemsByLane.getOrDefault(laneId, Collections.emptyNavigableMap());
    for (Map.Entry<BatchId, Item> entry : lane.tailMap(cursor, false).entrySet()) {
      if (items.size() == maxCount) {
        break;
      }
      if (entry.getKey().follows(cursor)) {
        cursor = entry.getKey();
        items.add(entry.getValue());
      }
    }
    return items;
  }

  private int countInFullBlocks(List<BatchCertificate> selected) {
    int count = 0;
    BlockFill fill = BlockFill.EMPTY;
    for (int index = 0; index < selected.size(); index++) {
      BatchDescriptor batch = selected.get(index).getBatch();
      if (fill.add(batch).exceeds(context.getConfiguration())) {
        count = index;
        fill = BlockFill.EMPTY;
      }
      fill = fill.add(batch);
    }
    return fill.isFull(context.getLimits()) ? selected.size() : count;
  }

  /** Removes the certificates that the assembler's tip has passed. */
  public void removeDecidedItems() {
    earlyBatches.removeBatches(getCursors()::hasPassed);
    int remainingCount = 0;
    for (NavigableMap<BatchId, Item> lane : itemsByLane.values()) {
      while (!lane.isEmpty() && getCursors().hasPassed(lane.firstKey())) {
        long waitMs = context.getTimeMs() - lane.pollFirstEntry().getValue().arrivalTimeMs;
        context.getMetrics().recordStage(OrdererMetrics.Stage.DECISION, waitMs);
      }
      remainingCount += lane.size();
    }
    context.getMetrics().setBacklog(OrdererMetrics.Backlog.CERTIFICATES, remainingCount);
    if (remainingCount > 0) {
      announceWork();
    }
  }

  void recordAcceptedValue(LaneCursors precedingCursors, OrderingValue value) {
    proposedCursors = advanceCursors(precedingCursors, value.getCertificatesList());
  }

  public void setLeader(int newLeaderId, long newView) {
    if (newLeaderId != leaderId || newView != view) {
      view = newView;
      proposedCursors = getCursors();
    }
    if (newLeaderId != leaderId) {
      leaderId = newLeaderId;
      earlyBatches.removeBatches(_ -> true);
      listWaitingItems(Integer.MAX_VALUE).forEach(item -> item.firstForwardingTimeMs = NEVER);
      announceWork();
    }
  }

  public boolean hasPendingWork() {
    return !listWaitingItems(1).isEmpty();
  }

  /** See {@link ConsensusApplication#getOldestPendingAgeMs}. */
  public long getOldestPendingAgeMs() {
    long nowMs = context.getTimeMs();
    return nowMs
        - listWaitingItems(1).stream()
            .mapToLong(item -> item.firstForwardingTimeMs)
            .reduce(nowMs, Math::min);
  }

  private List<Item> listWaitingItems(int maxCountPerLane) {
    List<Item> items = new ArrayList<>();
    if (!assembler.hasEpochEnded()) {
      itemsByLane
          .keySet()
          .forEach(id -> items.addAll(listOrderableItems(id, getCursors(), maxCountPerLane)));
      if (update != null) {
        items.add(update);
      }
    }
    return items;
  }

  private void forwardOverdueItems() {
    long nowMs = context.getTimeMs();
    long maxArrivalTimeMs = nowMs - FORWARDING_DELAY_MS - context.getLimits().getBlockTimeoutMs();
    for (NavigableMap<BatchId, Item> lane : itemsByLane.values()) {
      // An overdue item may follow the cursor only through its predecessors.
      lane.descendingMap().values().stream()
          .dropWhile(item -> item.arrivalTimeMs > maxArrivalTimeMs)
          .filter(item -> !isProposed(item))
          .toList()
          .forEach(this::verifyItem);
    }
    List<Item> items = listWaitingItems(MAX_FORWARDED_PER_LANE);
    for (Item item : items) {
      if (item.arrivalTimeMs <= maxArrivalTimeMs
          && (item.firstForwardingTimeMs == NEVER
              || nowMs - item.lastForwardingTimeMs >= FORWARDING_REPEAT_MS)) {
        item.firstForwardingTimeMs = Math.min(item.firstForwardingTimeMs, nowMs);
        item.lastForwardingTimeMs = nowMs;
        if (leaderId != 0 && !isProposed(item)) {
          context.send(leaderId, item.message.toBuilder());
        }
      }
    }
    if (!items.isEmpty()) {
      forwardingTimer.scheduleWithin(FORWARDING_CHECK_MS);
    }
  }

  /**
   * The leader has the batch then, and only the votes are slow. Verifying and forwarding every
   * certificate would slow them further.
   */
  private boolean isProposed(Item item) {
    return item.message.hasCertificate()
        && proposedCursors.hasPassed(BatchId.of(item.getCertificate().getBatch()));
  }

  private @Nullable Item findItem(BatchId id) {
    NavigableMap<BatchId, Item> lane = itemsByLane.get(id.laneId());
    return lane == null ? null : lane.get(id);
  }

  private LaneCursors getCursors() {
    return assembler.getTip().getCursors();
  }
}
