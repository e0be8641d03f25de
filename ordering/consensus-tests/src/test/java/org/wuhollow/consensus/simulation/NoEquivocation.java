package org.wuhollow.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Rank;
import org.wuhollow.consensus.bft.message.Statement;

/** An orderer never votes for two entries at one phase and rank, even after losing its disk. */
final class NoEquivocation implements Invariant {
  private record Key(int ordererId, long epoch, Phase phase, Rank rank) {}

  private final Map<Key, EntryId> votes = new HashMap<>();

  @Override
  public void onMessageSent(int ordererId, long epoch, Message message) {
    if (message instanceof Message.Vote vote) {
      checkVote(ordererId, epoch, vote.statement());
    } else if (message instanceof Message.PrePrepare proposal) {
      checkVote(ordererId, epoch, proposal.getStatement());
    }
  }

  private void checkVote(int ordererId, long epoch, Statement statement) {
    Key key = new Key(ordererId, epoch, statement.phase(), statement.getRank());
    if (!votes.computeIfAbsent(key, _ -> statement.entryId()).equals(statement.entryId())) {
      throw createViolation("two votes at " + key);
    }
  }
}
