package org.wuhollow.orderer.catchup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.orderer.store.ConfigurationChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BlockRequest;
import org.wuhollow.protocol.replication.BlockResponse;
import org.wuhollow.protocol.replication.ChainStatus;
import org.wuhollow.protocol.replication.OrdererMessage;

/**
 * Fetches final blocks, in consecutive ranges from several orderers that are ahead. It trusts
 * signatures, not senders.
 */
public final class BlockFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(BlockFetcher.class);

  /** How long this orderer may stay below a reported height while its head does not move. */
  private static final long MAX_STALL_MS = 200;

  /** The same while its head moves. */
  private static final long MAX_LAG_MS = 1_500;

  private static final long REQUEST_TIMEOUT_MS = 1_500;

  /** A running orderer sends its status at least once a second. */
  private static final long MAX_STATUS_AGE_MS = 1_500;

  /** How long orderers and peers get to confirm the next block before it may be skipped. */
  private static final long ATTESTER_TIMEOUT_MS = 10_000;

  /** How long the orderers get to supply a damaged block before the peers are asked too. */
  private static final long REPAIR_TIMEOUT_MS = 10_000;

  private static final long MIN_BACKOFF_MS = 500;
  private static final long MAX_BACKOFF_MS = 8_000;

  /** Requests in flight plus responses that wait for earlier blocks. */
  private static final int MAX_RANGE_COUNT = 4;

  private static final int TARGET_RANGE_BYTES = BlockServer.MAX_RESPONSE_BYTES / 2;

  private static final class Source {
    final int ordererId;
    long height;
    long firstHeight;

    /** An earlier reported height, and when it was reported. */
    long targetHeight;

    long targetTimeMs;
    long statusTimeMs;

    /** The last request until its response. A response is still used after the timeout. */
    @Nullable OpenRequest request;

    /** The store's height when this source sent a block that lacks attesters. */
    long unconfirmedAtHeight = -1;

    boolean isAwaited;
    long responseDelayMs;
    long requestTimeMs = Long.MIN_VALUE;
    long retryTimeMs = Long.MIN_VALUE;
    long backoffMs = MIN_BACKOFF_MS;

    Source(int ordererId) {
      this.ordererId = ordererId;
    }
  }

  private record OpenRequest(
      Source source, BlockRequest request, long minHeight, long sourceHeight) {}

  private record Answer(OpenRequest request, BlockResponse response) {}

  private final OrdererEnvironment environment;
  private final BlockStore store;
  private final Supplier<NetworkConfiguration> latestKnownConfiguration;
  private final LongFunction<@Nullable Hash> findDecidedHash;
  private final Consumer<Block> onFinal;
  private final Map<Integer, Source> sources = new TreeMap<>();
  private final BlockSenders senders = new BlockSenders();
  private final RepairQueue repairQueue = new RepairQueue();
  private final NavigableMap<Long, Answer> earlyAnswersByHeight = new TreeMap<>();
  private int rangeBlockCount = BlockServer.MAX_RESPONSE_BLOCKS / 4;
  private long progressTimeMs;
  private long lastSeenHeight;
  private boolean isLatestConfigurationCurrent;

  /** When a block first lacked attesters at the store's height. */
  private long unconfirmedTimeMs;

  /** When the pending repairs began, or an orderer last supplied a copy. */
  private long ordererRepairTimeMs;

  /**
   * Creates a fetcher without sources.
   *
   * @param findDecidedHash returns the hash of the block that this orderer has decided at a height
   * @param onFinal must append to {@code store}
   */
  public BlockFetcher(
      OrdererEnvironment environment,
      BlockStore store,
      Supplier<NetworkConfiguration> latestKnownConfiguration,
      LongFunction<@Nullable Hash> findDecidedHash,
      Consumer<Block> onFinal) {
    this.findDecidedHash = findDecidedHash;
    this.environment = environment;
    this.store = store;
    this.latestKnownConfiguration = latestKnownConfiguration;
    this.onFinal = onFinal;
  }

  public void acceptStatus(int senderId, ChainStatus status) {
    Source source = sources.computeIfAbsent(senderId, Source::new);
    source.statusTimeMs = getTimeMs();
    source.height = status.getHeight();
    source.firstHeight = status.getFirstHeight();
    if (source.targetHeight <= store.getHeight() || source.targetHeight > source.height) {
      source.targetHeight = source.height;
      source.targetTimeMs = getTimeMs();
    }
  }

  /** Records whether it is certain that no configuration follows the latest known one. */
  public void setLatestConfigurationCurrent(boolean isCurrent) {
    isLatestConfigurationCurrent = isCurrent;
  }

  public void reportDamage(long height) {
    if (repairQueue.isEmpty()) {
      ordererRepairTimeMs = getTimeMs();
    }
    repairQueue.add(height);
    fetchIfBehind(false);
  }

  /** Returns the highest block that every other orderer has reported as pruned, or 0. */
  public long findHeightPrunedByAll() {
    return store.getConfigurations().getCurrent().getOrderers().stream()
        .filter(orderer -> orderer.getId() != environment.selfId())
        .map(orderer -> sources.get(orderer.getId()))
        .mapToLong(source -> source == null ? 0 : Math.max(1, source.firstHeight) - 1)
        .min()
        .orElse(0);
  }

  /**
   * Ends a request that has timed out, and starts one if this orderer is behind.
   *
   * @param isUrgent whether to skip the time that normal ordering gets to close the distance
   */
  public void fetchIfBehind(boolean isUrgent) {
    long nowMs = getTimeMs();
    if (lastSeenHeight != store.getHeight()) {
      lastSeenHeight = store.getHeight();
      progressTimeMs = nowMs;
    }
    for (Source source : sources.values()) {
      if (source.isAwaited && nowMs - source.requestTimeMs >= REQUEST_TIMEOUT_MS) {
        source.isAwaited = false;
        backOff(source);
      }
    }
    applyEarlyAnswers();
    if (store.isBacklogged()) {
      return;
    }
    List<Source> available =
        sources.values().stream()
            .filter(source -> !source.isAwaited && !isSilent(source) && nowMs >= source.retryTimeMs)
            .sorted(
                Comparator.comparing(this::isUnconfirmed)
                    .thenComparingLong(source -> source.responseDelayMs)
                    .thenComparingLong(source -> source.requestTimeMs))
            .toList();
    List<Source> ahead =
        available.stream().filter(source -> source.height > store.getHeight()).toList();
    if (ahead.stream().anyMatch(source -> isUrgent || isOverdue(source, nowMs))) {
      requestNextBlocks(ahead);
    } else if (sources.values().stream().noneMatch(source -> source.isAwaited)) {
      requestDamagedBlock(available);
    }
  }

  private boolean isUnconfirmed(Source source) {
    return source.unconfirmedAtHeight == store.getHeight();
  }

  /** Returns whether the last request to {@code source} timed out or brought too little. */
  private boolean hasFailed(Source source) {
    return isUnconfirmed(source) || source.backoffMs > MIN_BACKOFF_MS;
  }

  private boolean isSilent(Source source) {
    return getTimeMs() - source.statusTimeMs > MAX_STATUS_AGE_MS;
  }

  private boolean isOverdue(Source source, long nowMs) {
    long toleranceMs = nowMs - progressTimeMs >= MAX_STALL_MS ? MAX_STALL_MS : MAX_LAG_MS;
    return source.targetHeight > store.getHeight() && nowMs - source.targetTimeMs >= toleranceMs;
  }

  private void requestNextBlocks(List<Source> ahead) {
    if (trySkipUnconfirmedBlocks(ahead)) {
      return;
    }
    List<Source> idle = new ArrayList<>(ahead);
    while (true) {
      List<BlockRequest> ranges = listPendingRanges();
      long startHeight = findFirstUnrequestedHeight(ranges);
      boolean isNext = startHeight == store.getHeight() + 1;
      // The blocks near the head arrive through normal ordering.
      long minSourceHeight = isNext ? startHeight : startHeight + rangeBlockCount / 2;
      Optional<Source> holder =
          idle.stream()
              .filter(
                  source -> source.firstHeight <= startHeight && source.height >= minSourceHeight)
              .findFirst();
      if (holder.isEmpty() && isNext) {
        requestAcrossGap(idle);
      }
      if (holder.isEmpty() || (!isNext && ranges.size() >= MAX_RANGE_COUNT)) {
        return;
      }
      long endHeight =
          ranges.stream()
              .mapToLong(BlockRequest::getStartHeight)
              .filter(height -> height > startHeight)
              .reduce(startHeight + rangeBlockCount, Math::min);
      idle.remove(holder.get());
      sendRequest(
          holder.get(),
          createRequest(startHeight).setMaxBlockCount((int) (endHeight - startHeight)).build());
    }
  }

  /**
   * Too few orderers can hold the next block to confirm it, since others have pruned it. Asks for
   * the blocks that enough of them hold then, and returns whether it did.
   */
  private boolean trySkipUnconfirmedBlocks(List<Source> idle) {
    List<Source> running =
        sources.values().stream()
            .filter(source -> !isSilent(source) && source.height > store.getHeight())
            .toList();
    if (running.stream().noneMatch(this::isUnconfirmed)
        || getTimeMs() - unconfirmedTimeMs < ATTESTER_TIMEOUT_MS
        || !includesCorrectOrderer(running, getLatestConfiguration())) {
      return false;
    }
    long startHeight = findCommonHeight(running);
    if (startHeight <= store.getHeight() + 1) {
      return false;
    }
    idle.forEach(
        source -> sendRequest(source, createRequest(startHeight).setAllowsGap(true).build()));
    return true;
  }

  /** Returns the awaited and the early ranges, in ascending order. */
  private List<BlockRequest> listPendingRanges() {
    return Stream.concat(
            sources.values().stream()
                .filter(source -> source.isAwaited)
                .map(source -> Objects.requireNonNull(source.request).request()),
            earlyAnswersByHeight.values().stream().map(answer -> answer.request().request()))
        .sorted(Comparator.comparingLong(BlockRequest::getStartHeight))
        .toList();
  }

  private long findFirstUnrequestedHeight(List<BlockRequest> ranges) {
    long height = store.getHeight() + 1;
    for (BlockRequest range : ranges) {
      if (range.getStartHeight() <= height) {
        height = Math.max(height, range.getStartHeight() + BlockServer.getMaxBlockCount(range));
      }
    }
    return height;
  }

  /** Skipping discards the local blocks, so it takes the word of more than the lying orderers. */
  private void requestAcrossGap(List<Source> prunedSources) {
    if (includesCorrectOrderer(prunedSources, store.getConfigurations().getCurrent())
        || includesCorrectOrderer(prunedSources, getLatestConfiguration())) {
      long startHeight =
          prunedSources.stream().anyMatch(this::isUnconfirmed)
              ? findCommonHeight(prunedSources)
              : store.getHeight() + 1;
      sendRequest(
          Collections.min(
              prunedSources,
              Comparator.comparing(this::hasFailed)
                  .thenComparingLong(
                      source -> hasFailed(source) ? source.requestTimeMs : source.firstHeight)),
          createRequest(startHeight).setAllowsGap(true).build());
    }
  }

  /**
   * Returns the lowest height that enough of {@code prunedSources} hold to confirm its block. A
   * first height that too few have reached can be false, and does not count.
   */
  private long findCommonHeight(List<Source> prunedSources) {
    NetworkConfiguration latest = getLatestConfiguration();
    return prunedSources.stream()
        .mapToLong(source -> source.firstHeight)
        .filter(
            height ->
                prunedSources.stream().filter(source -> source.height >= height).count()
                    >= latest.getHeaderSignatureThreshold())
        .sorted()
        .limit(latest.getHeaderQuorum())
        .max()
        .orElse(store.getHeight() + 1);
  }

  private static boolean includesCorrectOrderer(
      List<Source> sources, NetworkConfiguration configuration) {
    return sources.stream()
            .filter(source -> configuration.findOrderer(source.ordererId) != null)
            .count()
        >= configuration.getHeaderSignatureThreshold();
  }

  private BlockRequest.Builder createRequest(long startHeight) {
    return BlockRequest.newBuilder()
        .setStartHeight(startHeight)
        .setConfigurationNumber(store.getConfigurations().getCurrent().getNumber());
  }

  private void requestDamagedBlock(List<Source> available) {
    repairQueue.removeBelow(store.getFirstHeight());
    for (Source source : available) {
      Long height = repairQueue.selectHeight(source.ordererId, source.firstHeight, source.height);
      if (height != null) {
        sendRequest(
            source, BlockRequest.newBuilder().setStartHeight(height).setIsRepair(true).build());
        return;
      }
    }
  }

  private void sendRequest(Source source, BlockRequest request) {
    source.requestTimeMs = getTimeMs();
    source.isAwaited = true;
    source.request =
        new OpenRequest(
            source,
            request,
            request.getAllowsGap() ? store.getHeight() + 1 : request.getStartHeight(),
            source.height);
    environment
        .sender()
        .send(source.ordererId, OrdererMessage.newBuilder().setBlockRequest(request).build());
  }

  public void acceptResponse(int senderId, BlockResponse response) {
    Source source = sources.get(senderId);
    OpenRequest answered = source == null ? null : source.request;
    if (source == null || answered == null || !answered.request().equals(response.getRequest())) {
      return;
    }
    source.request = null;
    source.isAwaited = false;
    source.responseDelayMs = getTimeMs() - source.requestTimeMs;
    long startHeight = answered.minHeight();
    if (startHeight <= store.getHeight() + 1) {
      applyAnswer(new Answer(answered, response));
    } else if (earlyAnswersByHeight.size() < MAX_RANGE_COUNT) {
      earlyAnswersByHeight.putIfAbsent(startHeight, new Answer(answered, response));
    }
    fetchIfBehind(isFull(response));
  }

  private void applyEarlyAnswers() {
    // The operator may give up the blocks of a lost source, and others then take their heights.
    earlyAnswersByHeight.values().removeIf(answer -> isSilent(answer.request().source()));
    while (!earlyAnswersByHeight.isEmpty()
        && earlyAnswersByHeight.firstKey() <= store.getHeight() + 1) {
      applyAnswer(earlyAnswersByHeight.pollFirstEntry().getValue());
    }
  }

  private void applyAnswer(Answer answer) {
    BlockResponse response = answer.response();
    boolean isComplete =
        response.getRequest().getIsRepair()
            ? applyRepair(answer.request().source(), response)
            : applyBlocks(response, answer.request());
    if (!isComplete) {
      backOff(answer.request().source());
    } else if (response.getBlocksCount() > 0) {
      answer.request().source().backoffMs = MIN_BACKOFF_MS;
      rangeBlockCount =
          Math.clamp(
              (long) TARGET_RANGE_BYTES * response.getBlocksCount() / response.getSerializedSize(),
              1,
              BlockServer.MAX_RESPONSE_BLOCKS);
    }
  }

  /** Returns whether the source sent all that it could be expected to. */
  private boolean applyBlocks(BlockResponse response, OpenRequest request) {
    if (response.getBlocksCount() > BlockServer.MAX_RESPONSE_BLOCKS) {
      return false;
    }
    Source source = request.source();
    response.getBlocksList().forEach(block -> senders.recordBlock(source.ordererId, block));
    long minHeight = request.minHeight();
    for (Block block : response.getBlocksList()) {
      BlockHeader header = verifyBlock(block);
      // Valid blocks outside the request would make a response look full, and its source fast.
      if (header == null || header.height() < minHeight) {
        return false;
      }
      if (lacksAttesters(header, block)) {
        if (sources.values().stream().noneMatch(this::isUnconfirmed)) {
          unconfirmedTimeMs = getTimeMs();
        }
        boolean isRepeated = isUnconfirmed(source);
        source.unconfirmedAtHeight = store.getHeight();
        return !isRepeated;
      }
      if (!appendBlock(header, block, response.getRequest().getAllowsGap())) {
        return false;
      }
      minHeight = header.height() + 1;
    }
    return isFull(response) || store.getHeight() >= request.sourceHeight();
  }

  /** Takes a block from a peer. Returns false if it is invalid or beyond any requested range. */
  public boolean applyBlock(int peerId, Block block) {
    senders.recordBlock(peerId, block);
    BlockHeader header = verifyBlock(block);
    if (header == null) {
      return false;
    }
    if (header.height() > store.getHeight() + 1) {
      // An earlier block lacks attesters. The next peer's copy of this one may need this peer too.
      return header.height() <= store.getHeight() + BlockServer.MAX_RESPONSE_BLOCKS;
    }
    return lacksAttesters(header, block) || appendBlock(header, block, /* allowsGap= */ false);
  }

  private boolean lacksAttesters(BlockHeader header, Block block) {
    return header.height() > store.getHeight()
        && !isProvenFinal(header, block)
        && !BlockSenders.computeHash(block).equals(findDecidedHash.apply(header.height()));
  }

  private boolean isProvenFinal(BlockHeader header, Block block) {
    return FinalityVerifier.isProvenWithSenders(
        block.getSignedHeader(),
        senders.listSenderIds(block),
        store.getConfigurations().getConfigurationAt(header.height()),
        getLatestConfiguration(),
        isLatestConfigurationCurrent);
  }

  private NetworkConfiguration getLatestConfiguration() {
    NetworkConfiguration known = latestKnownConfiguration.get();
    NetworkConfiguration stored = store.getConfigurations().getCurrent();
    return known.getNumber() > stored.getNumber() ? known : stored;
  }

  private boolean appendBlock(BlockHeader header, Block block, boolean allowsGap) {
    ChainTip tip = store.getTip();
    if (header.height() <= tip.height()) {
      return true;
    }
    if (header.height() > tip.height() + 1) {
      if (!allowsGap) {
        return false;
      }
      LOG.info(
          "Blocks {} to {} are pruned; continuing after them",
          tip.height() + 1,
          header.height() - 1);
    } else if (!header.previousHash().equals(tip.blockHash())) {
      throw new IllegalStateException(
          String.format(
              Locale.ROOT,
              "the final block %d does not follow the stored block %s; the chain has forked",
              header.height(),
              tip.blockHash()));
    }
    environment.metrics().countEvent("block_fetched");
    onFinal.accept(block);
    return true;
  }

  private boolean applyRepair(Source source, BlockResponse response) {
    BlockHeader header = response.getBlocksCount() == 1 ? verifyBlock(response.getBlocks(0)) : null;
    if (header == null || header.height() != response.getRequest().getStartHeight()) {
      return false;
    }
    Block block = response.getBlocks(0);
    senders.recordBlock(source.ordererId, block);
    Hash storedHash = store.findBlockHash(header.height());
    if (storedHash == null
        ? !isProvenFinal(header, block)
        : !storedHash.equals(BlockSenders.computeHash(block))) {
      return false;
    }
    ordererRepairTimeMs = getTimeMs();
    storeRepair(header.height(), block);
    return true;
  }

  /**
   * Returns the damaged height that cyclically precedes {@code previousHeight}, or null unless the
   * orderers have supplied no copy for {@link #REPAIR_TIMEOUT_MS}.
   */
  @Nullable Long findOverdueRepair(long previousHeight) {
    repairQueue.removeBelow(store.getFirstHeight());
    return getTimeMs() - ordererRepairTimeMs >= REPAIR_TIMEOUT_MS
        ? repairQueue.findPrecedingHeight(previousHeight)
        : null;
  }

  /**
   * Takes a peer's copy of the damaged block at {@code height}, and returns whether it is valid. A
   * peer can hold a discarded chain with valid signatures, so a stored header must have its hash.
   */
  boolean applyPeerRepair(long height, Block block) {
    if (!BlockSenders.computeHash(block).equals(store.findBlockHash(height))
        || verifyBlock(block) == null) {
      return false;
    }
    storeRepair(height, block);
    return true;
  }

  private void storeRepair(long height, Block block) {
    environment.metrics().countEvent("block_repaired");
    repairQueue.remove(height);
    store.addRepairedBlock(height, block);
  }

  /** Returns null unless the block is whole and final under the configuration at its height. */
  private @Nullable BlockHeader verifyBlock(Block block) {
    try {
      NetworkConfiguration configuration =
          store.getConfigurations().getConfigurationAt(ConfigurationChain.getHeight(block));
      BlockHeader header =
          environment.signer().verifyFinalHeader(configuration, block.getSignedHeader());
      BlockVerifier.verifyPayloads(header, block);
      return header;
    } catch (MalformedDataException e) {
      LOG.warn("Another node sent an invalid block: {}", e.getMessage());
      return null;
    }
  }

  private static boolean isFull(BlockResponse response) {
    return response.getBlocksCount() >= BlockServer.getMaxBlockCount(response.getRequest())
        || response.getBlocksList().stream().mapToLong(Block::getSerializedSize).sum()
            >= BlockServer.MAX_RESPONSE_BYTES;
  }

  private void backOff(Source source) {
    source.responseDelayMs = REQUEST_TIMEOUT_MS;
    source.retryTimeMs = getTimeMs() + source.backoffMs;
    source.backoffMs = Math.min(2 * source.backoffMs, MAX_BACKOFF_MS);
  }

  private long getTimeMs() {
    return environment.scheduler().getMonotonicTimeMs();
  }
}
