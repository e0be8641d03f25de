package org.wuhollow.peer.sync;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SignedHeader;

/**
 * The headers of a chain that the members have discarded keep their signatures, and any member can
 * show one. So a header from before the end of the last halt counts only while it is the head of so
 * many orderers that one of them is correct. Thread-safe.
 */
final class DiscardedChainFilter {
  /** How far the time of a discarded block may be ahead of this peer's clock. */
  private static final long CLOCK_MARGIN_MS = 60_000;

  private final long maxDiscardedTimeMs;
  private final Supplier<NetworkConfiguration> latestConfiguration;
  private final Map<Integer, Hash> headHashByNodeId = new HashMap<>();

  DiscardedChainFilter(
      Optional<Long> resolutionTimeMs, Supplier<NetworkConfiguration> latestConfiguration) {
    maxDiscardedTimeMs = resolutionTimeMs.map(timeMs -> timeMs + CLOCK_MARGIN_MS).orElse(-1L);
    this.latestConfiguration = latestConfiguration;
  }

  boolean mayBeDiscarded(SignedHeader signed) {
    return isNotLaterThan(signed, maxDiscardedTimeMs);
  }

  /** Has no margin, since the chains parted before the halt, and live blocks must not wait. */
  boolean mayStartDiscardedChain(SignedHeader signed) {
    return isNotLaterThan(signed, maxDiscardedTimeMs - CLOCK_MARGIN_MS);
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
    headHashByNodeId.put(nodeId, hash);
    NetworkConfiguration configuration = latestConfiguration.get();
    return configuration.getOrderers().stream()
            .filter(orderer -> hash.equals(headHashByNodeId.get(orderer.getId())))
            .count()
        >= configuration.getHeaderSignatureThreshold();
  }
}
