package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.consensus.MessageSigner;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.HeaderSignature;
import org.wuhollow.protocol.replication.OrdererMessage;

/** Completes decided blocks, in order, with their header signatures and their payloads. */
public final class BlockFinalizer {
  /** Signatures are buffered, and payloads are fetched, this many blocks above the head. */
  static final int MAX_BLOCKS_AHEAD = 256;

  private static final long SIGNATURE_RETRY_MS = 400;
  private static final long SIGNATURE_CHECK_MS = 100;
  private static final long BATCH_TIMEOUT_MS = 5_000;

  private static final class Candidate {
    final AssembledBlock block;
    final long decisionTimeMs;
    final Map<Integer, ByteString> verifiedSignatures = new TreeMap<>();
    final Set<Integer> checkedSignerIds = new HashSet<>();
    long signatureSendTimeMs;

    Candidate(AssembledBlock block, long nowMs) {
      this.block = block;
      decisionTimeMs = nowMs;
      signatureSendTimeMs = nowMs;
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
  private final PayloadFetcher payloadFetcher;
  private final Supplier<ChainTip> peerHead;
  private final BooleanSupplier isFarBehind;
  private long signedHeight;
  private long lastFinalTimeMs = Long.MIN_VALUE;

  /** By height and signer. One sender's entry cannot displace another's. */
  private final NavigableMap<Long, Map<Integer, ByteString>> unverifiedSignatures = new TreeMap<>();

  /**
   * Creates a finalizer without blocks.
   *
   * @param peerHead supplies the highest final block that a peer has shown
   * @param isFarBehind whether the others have long finalized the blocks, and need no signature
   * @param onFinal must append to {@code store}. It runs from a timer
   */
  public BlockFinalizer(
      EpochContext context,
      BlockStore store,
      PayloadFetcher payloadFetcher,
      Supplier<ChainTip> peerHead,
      BooleanSupplier isFarBehind,
      BiConsumer<AssembledBlock, Block> onFinal) {
    this.isFarBehind = isFarBehind;
    this.peerHead = peerHead;
    this.context = context;
    this.signer = context.createSigner(SignatureDomain.BLOCK_HEADER);
    this.store = store;
    this.onFinal = onFinal;
    completionTimer = new CoalescingTimer(context.getScheduler(), this::completeBlocks);
    retryTimer = new CoalescingTimer(context.getScheduler(), this::retransmitSignatures);
    this.payloadFetcher = payloadFetcher;
  }

  public void addDecidedBlock(AssembledBlock block) {
    Candidate candidate = new Candidate(block, context.getTimeMs());
    candidates.put(candidate.getHeight(), candidate);
    signCandidates();
    scheduleCompletion();
    payloadFetcher.fetchMissingPayloads(block);
    retryTimer.scheduleWithin(SIGNATURE_CHECK_MS);
  }

  /** Returns null unless the block at {@code height} is decided and not yet final. */
  public @Nullable Hash findDecidedHash(long height) {
    Candidate candidate = candidates.get(height);
    return candidate == null ? null : candidate.block.tip().blockHash();
  }

  /** Returns whether the next block has lacked a batch for {@link #BATCH_TIMEOUT_MS}. */
  public boolean isBatchOverdue() {
    Candidate next = candidates.get(store.getHeight() + 1);
    return next != null
        && context.getTimeMs() - Math.max(next.decisionTimeMs, lastFinalTimeMs) >= BATCH_TIMEOUT_MS
        && !hasBatches(next);
  }

  private boolean hasBatches(Candidate candidate) {
    return candidate.block.listBatches().stream()
        .allMatch(batch -> store.getPayloads().findPayload(batch) != null);
  }

  /**
   * Signs up to the first block that lacks a batch. If every copy of that batch is lost, no header
   * then contradicts the block that replaces it. Below a peer's head, signs only once the decided
   * blocks are seen to lead to that head.
   */
  private void signCandidates() {
    ChainTip head = peerHead.get();
    if (head.height() > store.getHeight()) {
      if (!candidates.containsKey(head.height())) {
        return;
      }
      requireAgreement(head);
    }
    for (Candidate candidate : candidates.tailMap(signedHeight, false).values()) {
      if (!hasBatches(candidate)) {
        return;
      }
      signedHeight = candidate.getHeight();
      candidate.verifiedSignatures.put(
          context.getSelfId(), signer.sign(candidate.block.tip().blockHash().toByteString()));
      broadcastSignature(candidate);
    }
  }

  private void requireAgreement(ChainTip finalTip) {
    Candidate candidate = candidates.get(finalTip.height());
    if (candidate != null && !candidate.block.tip().blockHash().equals(finalTip.blockHash())) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "the final block %d has hash %s, but this orderer decided %s; more orderers are faulty than the network tolerates",
              finalTip.height(),
              finalTip.blockHash(),
              candidate.block.tip().blockHash()));
    }
  }

  private void broadcastSignature(Candidate candidate) {
    if (context.getConfiguration().getHeaderQuorum() > 1
        && candidate.getHeight() <= signedHeight
        && !isFarBehind.getAsBoolean()) {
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

  /** Schedules a check of whether the next block has become complete. */
  public void scheduleCompletion() {
    if (!candidates.isEmpty()) {
      completionTimer.scheduleWithin(0);
    }
  }

  /** Drops the blocks up to the store's head, which may have come from another orderer. */
  public void removeFinalBlocks() {
    lastFinalTimeMs = context.getTimeMs();
    ChainTip head = store.getTip();
    requireAgreement(head);
    candidates.headMap(head.height(), true).clear();
    signCandidates();
    unverifiedSignatures.headMap(head.height(), true).clear();
    context.getMetrics().setBacklog(OrdererMetrics.Backlog.UNFINALIZED_BLOCKS, candidates.size());
    scheduleCompletion();
  }

  private void completeBlocks() {
    signCandidates();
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
    int threshold = context.getConfiguration().getHeaderQuorum();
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

  private void retransmitSignatures() {
    long nowMs = context.getTimeMs();
    for (Candidate candidate :
        candidates.headMap(store.getHeight() + MAX_BLOCKS_AHEAD, true).values()) {
      if (nowMs - candidate.signatureSendTimeMs >= SIGNATURE_RETRY_MS) {
        candidate.signatureSendTimeMs = nowMs;
        broadcastSignature(candidate);
      }
    }
    if (!candidates.isEmpty()) {
      retryTimer.scheduleWithin(SIGNATURE_CHECK_MS);
    }
  }
}
