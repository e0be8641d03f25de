package org.wuhollow.peer.sync;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.Finality;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SignedHeader;

/**
 * The headers of a chain that the members have discarded keep their signatures, and any member can
 * show one. So a header from before the end of the last halt counts only while it is the head of so
 * many orderers that one of them is correct. Thread-safe.
 */
public final class DiscardedChainFilter {
  private static final Logger LOG = LoggerFactory.getLogger(DiscardedChainFilter.class);

  /** How far the time of a discarded block may be ahead of this peer's clock. */
  private static final long CLOCK_MARGIN_MS = 60_000;

  /** Precedes every block's time by more than the margin. */
  private static final long NO_RESOLUTION_TIME_MS = Long.MIN_VALUE;

  private record Head(Hash hash, long timeMs) {}

  private final Supplier<NetworkConfiguration> latestConfiguration;
  private final LongSupplier wallClockMs;
  private final LongConsumer onCorrection;
  private final Map<Integer, Head> headByNodeId = new HashMap<>();
  private volatile long resolutionTimeMs;

  /** {@code onCorrection} gets an earlier time that replaces {@code resolutionTimeMs}. */
  DiscardedChainFilter(
      Optional<Long> resolutionTimeMs,
      Supplier<NetworkConfiguration> latestConfiguration,
      LongSupplier wallClockMs,
      LongConsumer onCorrection) {
    this.resolutionTimeMs = resolutionTimeMs.orElse(NO_RESOLUTION_TIME_MS);
    this.latestConfiguration = latestConfiguration;
    this.wallClockMs = wallClockMs;
    this.onCorrection = onCorrection;
  }

  /** Returns whether {@code signed} may be older than a halt's {@code resolutionTimeMs}. */
  public static boolean mayBeDiscarded(SignedHeader signed, Optional<Long> resolutionTimeMs) {
    return resolutionTimeMs.isPresent()
        && isNotLaterThan(signed, resolutionTimeMs.get() + CLOCK_MARGIN_MS);
  }

  boolean mayBeDiscarded(SignedHeader signed) {
    return mayBeDiscarded(signed, Optional.of(resolutionTimeMs));
  }

  /** Has no margin, since the chains parted before the halt, and live blocks must not wait. */
  boolean mayStartDiscardedChain(SignedHeader signed) {
    return isNotLaterThan(signed, resolutionTimeMs);
  }

  private static boolean isNotLaterThan(SignedHeader signed, long timeMs) {
    try {
      return BlockHeader.decode(signed.getHeader()).timeMs() <= timeMs;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Records the head of {@code nodeId}, and returns whether it counts. */
  synchronized boolean admitHead(int nodeId, SignedHeader head) {
    if (!mayBeDiscarded(head)) {
      return true;
    }
    Hash hash = BlockHeader.computeHash(head.getHeader());
    headByNodeId.put(nodeId, new Head(hash, BlockHeader.decode(head.getHeader()).timeMs()));
    correctResolutionTime();
    return isTrueOfCorrectOrderer(other -> other.hash().equals(hash));
  }

  /**
   * A resolution time in the future comes from a clock that was ahead. The present replaces it only
   * if the orderers' blocks agree with the clock, which could otherwise be behind now.
   */
  private void correctResolutionTime() {
    long nowMs = wallClockMs.getAsLong();
    if (nowMs + CLOCK_MARGIN_MS < resolutionTimeMs
        && isTrueOfCorrectOrderer(head -> Math.abs(head.timeMs() - nowMs) <= CLOCK_MARGIN_MS)) {
      LOG.warn(
          "The recorded end of the last halt, {}, is in the future; recording the present instead",
          Instant.ofEpochMilli(resolutionTimeMs));
      resolutionTimeMs = nowMs;
      onCorrection.accept(nowMs);
    }
  }

  private boolean isTrueOfCorrectOrderer(Predicate<Head> condition) {
    List<Integer> nodeIds =
        headByNodeId.entrySet().stream()
            .filter(entry -> condition.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return FinalityVerifier.judgeAttesters(latestConfiguration.get(), nodeIds)
        .isAtLeast(Finality.PROVEN);
  }
}
