package org.wuhollow.orderer.assembly;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.PayloadRequest;

/** Fetches the certified batches that their owners did not deliver, from the fastest holder. */
public final class PayloadFetcher {
  private static final long MAX_FETCH_BYTES = 8 << 20;

  /** Leaves time for a batch that is still on its way from the lane's owner. */
  private static final long FETCH_DELAY_MS = 20;

  /** For this long after a fetch succeeded, the lane's batches are fetched without that delay. */
  private static final long WITHHOLDING_MEMORY_MS = 1_000;

  private static final long REQUEST_TIMEOUT_MS = 120;

  /**
   * An undecided batch may exist nowhere, so its fetch ends unless an orderer announces it again.
   */
  private static final long ANNOUNCEMENT_LIFETIME_MS = 1_000;

  private static final class Fetch {
    final BatchCertificate certificate;

    /** The signers, and the orderers that have announced the batch. */
    final Set<Integer> holderIds = new HashSet<>();

    final Set<Integer> askedIds = new HashSet<>();
    List<Integer> awaitedIds = List.of();

    /** Its height is 0 until the batch is decided. */
    PayloadRequest request;

    int announcerId;
    int attemptCount;
    long dueTimeMs;
    long announcementTimeMs;

    Fetch(BatchCertificate certificate, long dueTimeMs) {
      this.certificate = certificate;
      this.request = PayloadRequest.newBuilder().setBatch(certificate.getBatch()).build();
      this.dueTimeMs = dueTimeMs;
      certificate.getAcksList().forEach(ack -> holderIds.add(ack.getOrdererId()));
    }
  }

  private final EpochContext context;
  private final BlockStore store;
  private final LongPredicate isBlockFetched;
  private final CoalescingTimer requestTimer;
  private final HolderRanking ranking = new HolderRanking();
  private final Map<Integer, Long> withholdingEndTimesMsByLane = new HashMap<>();

  /** In the order of the chain. */
  private final Map<BatchDescriptor, Fetch> decidedFetches = new LinkedHashMap<>();

  private final Map<BatchDescriptor, Fetch> undecidedFetches = new LinkedHashMap<>();
  private final Consumer<BatchCertificate> onUndecidedBatch;

  /**
   * {@code onUndecidedBatch} gets the certificate of each undecided batch that has arrived. {@code
   * isBlockFetched} tells whether the whole block at a height is fetched instead, where 0 stands
   * for an undecided block.
   */
  public PayloadFetcher(
      EpochContext context,
      BlockStore store,
      LongPredicate isBlockFetched,
      Consumer<BatchCertificate> onUndecidedBatch) {
    this.isBlockFetched = isBlockFetched;
    this.context = context;
    this.store = store;
    this.onUndecidedBatch = onUndecidedBatch;
    requestTimer = new CoalescingTimer(context.getScheduler(), this::sendDueRequests);
  }

  void fetchMissingPayloads(AssembledBlock block) {
    for (int index = 0; index < block.certificates().size(); index++) {
      BatchCertificate certificate = block.certificates().get(index);
      BatchDescriptor batch = certificate.getBatch();
      Fetch started = undecidedFetches.remove(batch);
      if (store.getPayloads().findPayload(batch) == null) {
        Fetch fetch = started != null ? started : startFetch(certificate);
        fetch.request =
            fetch.request.toBuilder()
                .setHeight(block.tip().height())
                .setPayloadIndex(index)
                .build();
        decidedFetches.put(batch, fetch);
      }
    }
  }

  void cancelUndecidedFetch(BatchDescriptor batch) {
    undecidedFetches.remove(batch);
  }

  boolean isFetchingUndecided(BatchDescriptor batch) {
    return undecidedFetches.containsKey(batch);
  }

  /** Starts or prolongs a fetch. The certificate of a new one must have been verified. */
  void fetchUndecidedPayload(BatchCertificate certificate, int announcerId) {
    Fetch fetch =
        undecidedFetches.computeIfAbsent(certificate.getBatch(), _ -> startFetch(certificate));
    fetch.holderIds.add(announcerId);
    fetch.announcerId = announcerId;
    fetch.announcementTimeMs = context.getTimeMs();
  }

  private Fetch startFetch(BatchCertificate certificate) {
    long nowMs = context.getTimeMs();
    int laneId = certificate.getBatch().getLaneId();
    long delayMs =
        nowMs < withholdingEndTimesMsByLane.getOrDefault(laneId, Long.MIN_VALUE)
            ? 0
            : FETCH_DELAY_MS;
    requestTimer.scheduleWithin(delayMs);
    Fetch fetch = new Fetch(certificate, nowMs + delayMs);
    if (isEarly(fetch)) {
      fetch.holderIds.addAll(context.getOrdererIds());
    }
    return fetch;
  }

  private boolean isEarly(Fetch fetch) {
    return fetch.certificate.getAcksCount() < context.getConfiguration().getOrdererQuorum();
  }

  /** Stores a fetched payload. Returns false if no correct orderer sends {@code message}. */
  public boolean acceptPayload(int senderId, BatchPayload message) {
    BatchDescriptor batch = message.getBatch();
    Fetch fetch = decidedFetches.getOrDefault(batch, undecidedFetches.get(batch));
    if (fetch != null && !isComplete(fetch) && !isTooFarAhead(fetch)) {
      if (!Certificates.matchesPayload(message)) {
        return false;
      }
      store.getPayloads().storeBatch(batch, message.getPayload());
      context.getMetrics().countEvent("batch_fetched");
      withholdingEndTimesMsByLane.put(
          batch.getLaneId(), context.getTimeMs() + WITHHOLDING_MEMORY_MS);
      checkArrival(batch);
    }
    ranking.recordResponse(senderId, batch, context.getTimeMs());
    return true;
  }

  /** Ends the fetch of an undecided batch if the batch is now stored. */
  public void checkArrival(BatchDescriptor batch) {
    Fetch fetch = undecidedFetches.get(batch);
    if (fetch != null && store.getPayloads().findPayload(batch) != null) {
      undecidedFetches.remove(batch);
      onUndecidedBatch.accept(fetch.certificate);
    }
  }

  private boolean isComplete(Fetch fetch) {
    BatchDescriptor batch = fetch.request.getBatch();
    return store.getTip().getCursors().hasPassed(BatchId.of(batch))
        || store.getPayloads().findPayload(batch) != null;
  }

  private boolean isTooFarAhead(Fetch fetch) {
    return fetch.request.getHeight() > store.getHeight() + BlockFinalizer.MAX_BLOCKS_AHEAD;
  }

  private void sendDueRequests() {
    long nowMs = context.getTimeMs();
    requestDecidedPayloads(nowMs);
    undecidedFetches
        .values()
        .removeIf(
            fetch ->
                isComplete(fetch) || nowMs - fetch.announcementTimeMs > ANNOUNCEMENT_LIFETIME_MS);
    for (Fetch fetch : undecidedFetches.values()) {
      requestTimer.scheduleWithin(FETCH_DELAY_MS);
      if (nowMs >= fetch.dueTimeMs) {
        sendRequests(fetch, nowMs);
      }
    }
  }

  private void requestDecidedPayloads(long nowMs) {
    long missingBytes = 0;
    for (var iterator = decidedFetches.values().iterator(); iterator.hasNext(); ) {
      Fetch fetch = iterator.next();
      if (isComplete(fetch)) {
        iterator.remove();
        continue;
      }
      requestTimer.scheduleWithin(FETCH_DELAY_MS);
      if (missingBytes >= MAX_FETCH_BYTES || isTooFarAhead(fetch)) {
        return;
      }
      missingBytes += fetch.request.getBatch().getSizeBytes();
      if (nowMs >= fetch.dueTimeMs) {
        sendRequests(fetch, nowMs);
      }
    }
  }

  private void sendRequests(Fetch fetch, long nowMs) {
    if (isBlockFetched.test(fetch.request.getHeight())) {
      fetch.dueTimeMs = nowMs + REQUEST_TIMEOUT_MS;
      return;
    }
    fetch.awaitedIds.forEach(ranking::recordTimeout);
    fetch.awaitedIds = selectHolders(fetch, nowMs);
    if (isEarly(fetch)
        && fetch.request.getHeight() == 0
        && fetch.announcerId != context.getSelfId()) {
      // Only the leader is known to hold the batch, and it counts these requests.
      fetch.awaitedIds =
          Stream.concat(fetch.awaitedIds.stream(), Stream.of(fetch.announcerId))
              .distinct()
              .toList();
    }
    fetch.askedIds.addAll(fetch.awaitedIds);
    if (fetch.askedIds.size() >= context.getOrdererIds().size() - 1) {
      fetch.askedIds.clear();
    }
    fetch.attemptCount++;
    // Two attempts have reached a correct holder, so the own link may be the slow one.
    fetch.dueTimeMs = nowMs + (REQUEST_TIMEOUT_MS << Math.clamp(fetch.attemptCount - 2L, 0, 2));
    for (int ordererId : fetch.awaitedIds) {
      ranking.recordRequest(ordererId, fetch.request.getBatch(), nowMs);
      context.send(ordererId, OrdererMessage.newBuilder().setPayloadRequest(fetch.request));
    }
  }

  /**
   * The first two attempts ask f + 1 signers, so faulty ones cost at most one timeout. Unless the
   * fastest is known to answer, the first attempt asks all f + 1.
   */
  private List<Integer> selectHolders(Fetch fetch, long nowMs) {
    List<Integer> candidateIds = ranking.sortByResponseTime(listCandidateIds(fetch), nowMs);
    int maxLiarCount = context.getConfiguration().getHeaderSignatureThreshold() - 1;
    int requestCount =
        switch (fetch.attemptCount) {
          case 0 -> candidateIds.stream().anyMatch(ranking::hasAnswered) ? 1 : maxLiarCount + 1;
          // Any f correct orderers can lack an early batch too.
          case 1 -> Math.max(1, isEarly(fetch) ? 2 * maxLiarCount : maxLiarCount);
          default -> 1;
        };
    return Stream.concat(
            candidateIds.stream().limit(requestCount),
            candidateIds.stream().skip(requestCount).filter(id -> ranking.isProbeDue(id, nowMs)))
        .toList();
  }

  /** Returns the holders that were not asked yet, or else the other orderers that were not. */
  private List<Integer> listCandidateIds(Fetch fetch) {
    List<Integer> unaskedIds =
        context.getOrdererIds().stream()
            .filter(id -> id != context.getSelfId() && !fetch.askedIds.contains(id))
            .toList();
    List<Integer> holderIds = unaskedIds.stream().filter(fetch.holderIds::contains).toList();
    return holderIds.isEmpty() ? unaskedIds : holderIds;
  }
}
