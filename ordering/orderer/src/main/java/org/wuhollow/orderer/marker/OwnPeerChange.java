package org.wuhollow.orderer.marker;

import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.store.ConfigurationChain;
import org.wuhollow.protocol.replication.OptionalMarker;

/**
 * The last change of the own peers that hold an orderer's markers. An orderer that was down then
 * has no marker at the new ones. So it relies on them only once other members hold a marker from
 * after the change, and the lack of such markers shows that it has not voted since.
 *
 * @param epoch the first epoch with the current own peers; 0 without a change or foreign peers
 */
record OwnPeerChange(MarkerQuorums quorums, long epoch) {
  /** {@code quorums} are those of {@code selfId} in the current configuration. */
  static OwnPeerChange findLastChange(
      ConfigurationChain configurations, int selfId, MarkerQuorums quorums) {
    long epoch =
        quorums.foreignPeers().peerIds().isEmpty() ? 0 : configurations.getCurrent().getNumber();
    while (epoch > 0
        && MarkerQuorums.of(
                Objects.requireNonNull(configurations.findConfiguration(epoch - 1)), selfId)
            .ownPeers()
            .equals(quorums.ownPeers())) {
      epoch--;
    }
    NetworkConfiguration previous = configurations.findConfiguration(epoch - 1);
    // An orderer that the same update added has no earlier marker anywhere.
    boolean wasOrderer = previous != null && previous.findOrderer(selfId) != null;
    return new OwnPeerChange(quorums, wasOrderer ? epoch : 0);
  }

  /** Returns whether enough holders of other members have shown a marker from after the change. */
  boolean isRecorded(IntToLongFunction getMarkerEpoch) {
    Predicate<Integer> hasMarker = id -> getMarkerEpoch.applyAsLong(id) >= epoch;
    return epoch == 0
        || quorums.foreignPeers().minimizeWriteCount().hasWriteQuorum(hasMarker)
        || quorums.getOtherOrderers().hasWriteQuorum(hasMarker);
  }

  /** Returns whether the holders' answers show that the orderer has not voted since the change. */
  boolean isMissed(IntFunction<OptionalMarker> getAnswer) {
    Predicate<Integer> hasEarlierMarker =
        id -> {
          OptionalMarker answer = getAnswer.apply(id);
          return VoteMarkers.isConfirmed(answer, epoch) && answer.getMarker().getEpoch() < epoch;
        };
    return epoch > 0
        && quorums.foreignPeers().minimizeWriteCount().hasReadQuorum(hasEarlierMarker)
        && quorums.getOtherOrderers().hasReadQuorum(hasEarlierMarker);
  }
}
