package org.wuhollow.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Rank;

/**
 * A lock that an orderer reports is at least as high as each COMMIT vote that it has sent, across
 * crashes. After a disk replacement this holds for votes that became part of a quorum, once the
 * orderer takes part again; the rejoin may forget the others.
 */
final class LockRetention implements Invariant {
  private record Key(int ordererId, long epoch) {}

  private record Commit(long epoch, Rank rank) {}

  private final Topology topology;
  private final int byzantineCount;
  private final Map<Key, Rank> ranksOnThisDisk = new HashMap<>();
  private final Map<Commit, Set<Integer>> voterIds = new HashMap<>();
  private final Map<Key, Rank> certifiableRanks = new HashMap<>();

  LockRetention(Topology topology, int byzantineCount) {
    this.topology = topology;
    this.byzantineCount = byzantineCount;
  }

  @Override
  public void onDiskReplaced(int ordererId) {
    ranksOnThisDisk.keySet().removeIf(key -> key.ordererId() == ordererId);
  }

  @Override
  public void onMessageSent(int ordererId, long epoch, Message message) {
    Key key = new Key(ordererId, epoch);
    if (message instanceof Message.Vote vote && vote.statement().phase() == Phase.COMMIT) {
      recordCommit(key, vote.statement().getRank());
    } else if (message instanceof Message.RejoinResponse response) {
      checkLock(key, response.lock(), ranksOnThisDisk.get(key));
    } else if (message instanceof Message.ViewChange viewChange) {
      checkViewChange(key, viewChange, ranksOnThisDisk.get(key));
      checkViewChange(key, viewChange, certifiableRanks.get(key));
    }
  }

  private void recordCommit(Key key, Rank rank) {
    ranksOnThisDisk.merge(key, rank, LockRetention::selectHigher);
    Set<Integer> ids =
        voterIds.computeIfAbsent(new Commit(key.epoch(), rank), _ -> new TreeSet<>());
    ids.add(key.ordererId());
    int quorumSize = topology.configurations().get((int) key.epoch()).getOrdererQuorum();
    if (ids.size() + byzantineCount >= quorumSize) {
      ids.forEach(
          id ->
              certifiableRanks.merge(new Key(id, key.epoch()), rank, LockRetention::selectHigher));
    }
  }

  /** A view change is retransmitted unchanged, so it covers only the votes of earlier views. */
  private void checkViewChange(Key key, Message.ViewChange viewChange, Rank votedRank) {
    if (votedRank != null && votedRank.view() < viewChange.view()) {
      checkLock(key, viewChange.lock(), votedRank);
    }
  }

  private void checkLock(Key key, Certificate lock, Rank votedRank) {
    if (votedRank != null && votedRank.isAbove(lock.getRank())) {
      throw createViolation(key + " reports " + lock.getRank() + " after committing " + votedRank);
    }
  }

  private static Rank selectHigher(Rank first, Rank second) {
    return first.isAbove(second) ? first : second;
  }
}
