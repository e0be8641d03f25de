package org.wuhollow.orderer.assembly;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.PayloadRequest;
import org.wuhollow.protocol.replication.StorageReceipt;

/** Fetches the decided batches that their owners did not deliver, from the fastest holder. */
final class PayloadFetcher {
  private static final long MAX_FETCH_BYTES = 8 << 20;

  /** Leaves time for a batch that is still on its way from the lane's owner. */
  private static final long FETCH_DELAY_MS = 20;

  /** For this long after a fetch succeeded, the lane's batches are fetched without that delay. */
  private static final long WITHHOLDING_MEMORY_MS = 1_000;

  private static final long REQUEST_TIMEOUT_MS = 120;

  private static final class Fetch {
    final PayloadRequest request;
    final List<Integer> signerIds;
    final Set<Integer> askedIds = new HashSet<>();
    List<Integer> awaitedIds = List.of();
    int attemptCount;
    long dueTimeMs;

    Fetch(PayloadRequest request, BatchCertificate certificate, long dueTimeMs) {
      this.request = request;
      this.signerIds =
          certificate.getReceiptsList().stream().map(StorageReceipt::getOrdererId).toList();
      this.dueTimeMs = dueTimeMs;
    }
  }

  private final EpochContext context;
  private final BlockStore store;
  private final CoalescingTimer requestTimer;
  private final HolderRanking ranking = new HolderRanking();
  private final Map<Integer, Long> withholdingEndTimesMsByLane = new HashMap<>();

  /** In the order of the chain. */
  private final Map<BatchDescriptor, Fetch> fetches = new LinkedHashMap<>();

  PayloadFetcher(EpochContext context, BlockStore store) {
    this.context = context;
    this.store = store;
    requestTimer = new CoalescingTimer(context.getScheduler(), this::sendDueRequests);
  }

  void fetchMissingPayloads(AssembledBlock block) {
    long nowMs = context.getTimeMs();
    for (int index = 0; index < block.certificates().size(); index++) {
      BatchCertificate certificate = block.certificates().get(index);
      BatchDescriptor batch = certificate.getBatch();
      if (store.getPayloads().findPayload(batch) == null) {
        long delayMs =
            nowMs < withholdingEndTimesMsByLane.getOrDefault(batch.getLaneId(), Long.MIN_VALUE)
                ? 0
                : FETCH_DELAY_MS;
        PayloadRequest request =
            PayloadRequest.newBuilder()
                .setBatch(batch)
                .setHeight(block.tip().height())
                .setPayloadIndex(index)
                .build();
        fetches.put(batch, new Fetch(request, certificate, nowMs + delayMs));
        requestTimer.scheduleWithin(delayMs);
      }
    }
  }

  /** Stores a fetched payload. Returns false if no correct orderer sends {@code message}. */
  boolean acceptPayload(int senderId, BatchPayload message) {
    BatchDescriptor batch = message.getBatch();
    Fetch fetch = fetches.get(batch);
    if (fetch != null && !isComplete(fetch) && !isTooFarAhead(fetch)) {
      if (!Certificates.matchesPayload(message)) {
        return false;
      }
      store.getPayloads().storeBatch(batch, message.getPayload());
      context.getMetrics().countEvent("batch_fetched");
      withholdingEndTimesMsByLane.put(
          batch.getLaneId(), context.getTimeMs() + WITHHOLDING_MEMORY_MS);
    }
    ranking.recordResponse(senderId, batch, context.getTimeMs());
    return true;
  }

  private boolean isComplete(Fetch fetch) {
    return fetch.request.getHeight() <= store.getHeight()
        || store.getPayloads().findPayload(fetch.request.getBatch()) != null;
  }

  private boolean isTooFarAhead(Fetch fetch) {
    return fetch.request.getHeight() > store.getHeight() + BlockFinalizer.MAX_BLOCKS_AHEAD;
  }

  private void sendDueRequests() {
    long nowMs = context.getTimeMs();
    long missingBytes = 0;
    for (var iterator = fetches.values().iterator(); iterator.hasNext(); ) {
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
    fetch.awaitedIds.forEach(ranking::recordTimeout);
    fetch.awaitedIds = selectHolders(fetch, nowMs);
    fetch.askedIds.addAll(fetch.awaitedIds);
    if (fetch.askedIds.size() == context.getOrdererIds().size() - 1) {
      fetch.askedIds.clear();
    }
    fetch.attemptCount++;
    fetch.dueTimeMs = nowMs + REQUEST_TIMEOUT_MS;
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
          case 1 -> Math.max(1, maxLiarCount);
          default -> 1;
        };
    return Stream.concat(
            candidateIds.stream().limit(requestCount),
            candidateIds.stream().skip(requestCount).filter(id -> ranking.isProbeDue(id, nowMs)))
        .toList();
  }

  /** Returns the signers that were not asked yet, or else the other orderers that were not. */
  private List<Integer> listCandidateIds(Fetch fetch) {
    List<Integer> unaskedIds =
        context.getOrdererIds().stream()
            .filter(id -> id != context.getSelfId() && !fetch.askedIds.contains(id))
            .toList();
    List<Integer> signerIds = unaskedIds.stream().filter(fetch.signerIds::contains).toList();
    return signerIds.isEmpty() ? unaskedIds : signerIds;
  }
}
