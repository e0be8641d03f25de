package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.consensus.MessageSigner;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.HeaderSignature;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.PayloadRequest;
import org.wuhollow.protocol.replication.StorageReceipt;

/** Completes decided blocks, in order, with their header signatures and their payloads. */
public final class BlockFinalizer {
  /** Signatures are buffered, and payloads are fetched, this many blocks above the head. */
  private static final int MAX_BLOCKS_AHEAD = 256;

  private static final long MAX_FETCH_BYTES = 8 << 20;

  /** Leaves time for a batch that is still on its way from the lane's owner. */
  private static final long FETCH_DELAY_MS = 20;

  private static final long FETCH_RETRY_MS = 120;

  /** A holder that left a request unanswered is avoided for this long, not once per block. */
  private static final long HOLDER_PENALTY_MS = 10_000;

  private static final long SIGNATURE_RETRY_MS = 400;

  private static final class Candidate {
    final AssembledBlock block;
    final long decisionTimeMs;
    final Map<Integer, ByteString> verifiedSignatures = new TreeMap<>();
    final Set<Integer> checkedSignerIds = new HashSet<>();
    final Map<Integer, Integer> askedHolderIdsByIndex = new HashMap<>();
    long signatureSendTimeMs;
    long nextFetchTimeMs;
    int fetchCount;

    Candidate(AssembledBlock block, long nowMs) {
      this.block = block;
      decisionTimeMs = nowMs;
      signatureSendTimeMs = nowMs;
      nextFetchTimeMs = nowMs + FETCH_DELAY_MS;
    }

    long getHeight() {
      return block.tip().height();
    }
  }

  private final EpochContext context;
  private final MessageSigner signer;
  private final BlockStore store;
  private final BiConsumer<AssembledBlock, Block> onFinal;
  private final CoalescingTimer completionTimer;
  private final CoalescingTimer retryTimer;
  private final NavigableMap<Long, Candidate> candidates = new TreeMap<>();

  private final Map<Integer, Long> penaltyEndTimesMs = new HashMap<>();

  /** By height and signer. One sender's entry cannot displace another's. */
  private final NavigableMap<Long, Map<Integer, ByteString>> unverifiedSignatures = new TreeMap<>();

  /** {@code onFinal} must append to {@code store}. It runs from a timer. */
  public BlockFinalizer(
      EpochContext context, BlockStore store, BiConsumer<AssembledBlock, Block> onFinal) {
    this.context = context;
    this.signer = context.createSigner(SignatureDomain.BLOCK_HEADER);
    this.store = store;
    this.onFinal = onFinal;
    completionTimer = new CoalescingTimer(context.getScheduler(), this::completeBlocks);
    retryTimer = new CoalescingTimer(context.getScheduler(), this::retryRequests);
  }

  /** Signs at once: the certificates guarantee that the payloads can be fetched. */
  public void addDecidedBlock(AssembledBlock block) {
    Candidate candidate = new Candidate(block, context.getTimeMs());
    candidates.put(candidate.getHeight(), candidate);
    candidate.verifiedSignatures.put(
        context.getSelfId(), signer.sign(block.tip().blockHash().toByteString()));
    broadcastSignature(candidate);
    scheduleCompletion();
    retryTimer.scheduleWithin(FETCH_DELAY_MS);
  }

  private void broadcastSignature(Candidate candidate) {
    if (context.getConfiguration().getHeaderSignatureThreshold() > 1) {
      context.broadcast(
          OrdererMessage.newBuilder()
              .setHeaderSignature(
                  HeaderSignature.newBuilder()
                      .setHeight(candidate.getHeight())
                      .setSignature(
                          Objects.requireNonNull(
                              candidate.verifiedSignatures.get(context.getSelfId())))));
    }
  }

  public void acceptSignature(int senderId, HeaderSignature message) {
    if (message.getHeight() > store.getHeight()
        && message.getHeight() <= store.getHeight() + MAX_BLOCKS_AHEAD
        && message.getSignature().size() <= VerifyingKey.SIGNATURE_BYTES) {
      unverifiedSignatures
          .computeIfAbsent(message.getHeight(), _ -> new TreeMap<>())
          .put(senderId, message.getSignature());
      scheduleCompletion();
    }
  }

  /** Stores a fetched payload. Returns false if no correct orderer sends {@code message}. */
  public boolean acceptPayload(BatchPayload message) {
    BatchDescriptor batch = message.getBatch();
    if (store.getPayloads().findPayload(batch) != null
        || candidates.values().stream()
            .limit(MAX_BLOCKS_AHEAD)
            .noneMatch(candidate -> candidate.block.listBatches().contains(batch))) {
      return true;
    }
    if (!Certificates.matchesPayload(message)) {
      return false;
    }
    store.getPayloads().storeBatch(batch, message.getPayload());
    context.getMetrics().countEvent("batch_fetched");
    scheduleCompletion();
    return true;
  }

  /** Schedules a check of whether the next block has become complete. */
  public void scheduleCompletion() {
    if (!candidates.isEmpty()) {
      completionTimer.scheduleWithin(0);
    }
  }

  /** Drops the blocks up to the store's head, which may have come from another orderer. */
  public void removeFinalBlocks() {
    ChainTip head = store.getTip();
    Candidate candidate = candidates.get(head.height());
    if (candidate != null && !candidate.block.tip().blockHash().equals(head.blockHash())) {
      throw new IllegalStateException(
          "the final block %d has hash %s, but this orderer decided %s; more orderers are faulty than the network tolerates"
              .formatted(head.height(), head.blockHash(), candidate.block.tip().blockHash()));
    }
    candidates.headMap(head.height(), true).clear();
    unverifiedSignatures.headMap(head.height(), true).clear();
    context.getMetrics().setBacklog(OrdererMetrics.Backlog.UNFINALIZED_BLOCKS, candidates.size());
    scheduleCompletion();
  }

  private void completeBlocks() {
    while (!candidates.isEmpty()) {
      Candidate candidate = candidates.firstEntry().getValue();
      Block block = collectSignatures(candidate) ? buildBlock(candidate) : null;
      if (block == null) {
        return;
      }
      context
          .getMetrics()
          .recordStage(
              OrdererMetrics.Stage.FINALIZATION, context.getTimeMs() - candidate.decisionTimeMs);
      candidates.pollFirstEntry();
      onFinal.accept(candidate.block, block);
    }
  }

  /** Verifies only as many signatures as the threshold needs, and returns whether it is met. */
  private boolean collectSignatures(Candidate candidate) {
    int threshold = context.getConfiguration().getHeaderSignatureThreshold();
    Map<Integer, ByteString> verified = candidate.verifiedSignatures;
    Map<Integer, ByteString> received = unverifiedSignatures.remove(candidate.getHeight());
    if (received != null) {
      ByteString blockHash = candidate.block.tip().blockHash().toByteString();
      received.forEach(
          (ordererId, signature) -> {
            if (verified.size() < threshold
                && !verified.containsKey(ordererId)
                && candidate.checkedSignerIds.add(ordererId)
                && signer.verify(ordererId, blockHash, signature)) {
              verified.put(ordererId, signature);
            }
          });
    }
    return verified.size() >= threshold;
  }

  /** Returns null if a payload is missing. */
  private @Nullable Block buildBlock(Candidate candidate) {
    Block.Builder block = Block.newBuilder();
    for (BatchDescriptor batch : candidate.block.listBatches()) {
      ByteString payload = store.getPayloads().findPayload(batch);
      if (payload == null) {
        return null;
      }
      block.addPayloads(payload);
    }
    if (!candidate.block.configurationUpdate().isEmpty()) {
      block.addPayloads(candidate.block.configurationUpdate());
    }
    SignedHeader.Builder header = SignedHeader.newBuilder().setHeader(candidate.block.header());
    candidate.verifiedSignatures.forEach(
        (ordererId, signature) ->
            header.addSignatures(
                NodeSignature.newBuilder().setNodeId(ordererId).setSignature(signature)));
    return block.setSignedHeader(header).build();
  }

  private void retryRequests() {
    long nowMs = context.getTimeMs();
    long missingBytes = 0;
    for (Candidate candidate :
        candidates.headMap(store.getHeight() + MAX_BLOCKS_AHEAD, true).values()) {
      if (nowMs - candidate.signatureSendTimeMs >= SIGNATURE_RETRY_MS) {
        candidate.signatureSendTimeMs = nowMs;
        broadcastSignature(candidate);
      }
      if (missingBytes < MAX_FETCH_BYTES) {
        missingBytes += fetchMissingPayloads(candidate, nowMs);
      }
    }
    if (!candidates.isEmpty()) {
      retryTimer.scheduleWithin(FETCH_DELAY_MS);
    }
  }

  /** Returns the size of the block's missing payloads, whether or not a request is due. */
  private long fetchMissingPayloads(Candidate candidate, long nowMs) {
    boolean isDue = nowMs >= candidate.nextFetchTimeMs;
    long missingBytes = 0;
    List<BatchDescriptor> batches = candidate.block.listBatches();
    for (int index = 0; index < batches.size(); index++) {
      BatchDescriptor batch = batches.get(index);
      if (store.getPayloads().findPayload(batch) == null) {
        missingBytes += batch.getSizeBytes();
        if (isDue) {
          context.send(
              selectHolder(candidate, index, nowMs),
              OrdererMessage.newBuilder()
                  .setPayloadRequest(
                      PayloadRequest.newBuilder()
                          .setBatch(batch)
                          .setHeight(candidate.getHeight())
                          .setPayloadIndex(index)));
        }
      }
    }
    if (isDue) {
      candidate.fetchCount++;
      candidate.nextFetchTimeMs = nowMs + FETCH_RETRY_MS;
    }
    return missingBytes;
  }

  /** Rotates through the orderers that acknowledged the batch, and through all once that failed. */
  private int selectHolder(Candidate candidate, int index, long nowMs) {
    Integer askedId = candidate.askedHolderIdsByIndex.get(index);
    if (askedId != null) {
      penaltyEndTimesMs.put(askedId, nowMs + HOLDER_PENALTY_MS);
    }
    BatchCertificate certificate = candidate.block.certificates().get(index);
    List<Integer> ordererIds =
        certificate.getReceiptsList().stream()
            .map(StorageReceipt::getOrdererId)
            .filter(id -> nowMs >= penaltyEndTimesMs.getOrDefault(id, Long.MIN_VALUE))
            .toList();
    if (ordererIds.isEmpty()) {
      ordererIds = context.getOrdererIds();
    }
    int holderId =
        ordererIds.get(
            Math.floorMod(candidate.getHeight() + candidate.fetchCount, ordererIds.size()));
    candidate.askedHolderIdsByIndex.put(index, holderId);
    return holderId;
  }
}
