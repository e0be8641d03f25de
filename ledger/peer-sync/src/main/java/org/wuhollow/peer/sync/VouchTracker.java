package org.wuhollow.peer.sync;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.wuhollow.core.block.Finality;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.HeadResponse;

/**
 * Collects the orderers' reports of {@code vouch --continue-from-peers}, which is the operators'
 * authority to give up the blocks that no node shows any more. Thread-safe.
 */
final class VouchTracker {
  /** On this peer's clock, and never later than the vouch. */
  private final Map<Integer, Long> timesMsByNodeId = new HashMap<>();

  /**
   * Returns the latest time after which so many orderers were vouched for that one of them is
   * correct, if {@code response} reports a vouch.
   */
  synchronized OptionalLong recordResponse(
      NetworkConfiguration configuration, int nodeId, long requestTimeMs, HeadResponse response) {
    if (!response.hasPeersVouchAgeMs() || response.getPeersVouchAgeMs() < 0) {
      return OptionalLong.empty();
    }
    timesMsByNodeId.put(nodeId, requestTimeMs - response.getPeersVouchAgeMs());
    List<Integer> latestFirstIds =
        timesMsByNodeId.keySet().stream()
            .sorted(Comparator.<Integer, Long>comparing(timesMsByNodeId::get).reversed())
            .toList();
    for (int count = 1; count <= latestFirstIds.size(); count++) {
      if (FinalityVerifier.judgeAttesters(configuration, latestFirstIds.subList(0, count))
          .isAtLeast(Finality.PROVEN)) {
        return OptionalLong.of(timesMsByNodeId.getOrDefault(latestFirstIds.get(count - 1), 0L));
      }
    }
    return OptionalLong.empty();
  }
}
