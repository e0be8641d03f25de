package org.wuhollow.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;

/** After its view change for a view, an orderer votes in no lower one, even with another disk. */
final class NoVoteInAbandonedView implements Invariant {
  private record Key(int ordererId, long epoch) {}

  private final Map<Key, Long> promisedViews = new HashMap<>();

  @Override
  public void onMessageSent(int ordererId, long epoch, Message message) {
    Key key = new Key(ordererId, epoch);
    if (message instanceof Message.ViewChange viewChange) {
      promisedViews.merge(key, viewChange.view(), Math::max);
    } else if (message instanceof Message.Vote vote
        && vote.statement().phase() != Phase.WISH
        && vote.statement().view() < promisedViews.getOrDefault(key, 0L)) {
      throw createViolation(key + " sent " + vote.statement() + " after leaving its view");
    }
  }
}
