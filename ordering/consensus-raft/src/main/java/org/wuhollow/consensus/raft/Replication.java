package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.raft.RaftMessage.AppendReply;

/** The leader's side of replication: the appenders of the current term. */
final class Replication {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replication.class);

  // Long enough that a loaded machine does not depose its leader; the others need not wait for it.
  private static final long QUORUM_TIMEOUT_MS = 5000;

  private final Membership membership;
  private final LongSupplier clockMs;
  private final RaftState state;
  private final Map<Integer, FollowerAppender> appendersByFollowerId = new TreeMap<>();

  Replication(LongSupplier clockMs, Membership membership, RaftState state) {
    this.membership = membership;
    this.clockMs = clockMs;
    this.state = state;
  }

  void addAppender(FollowerAppender appender) {
    if (appender.isRunning()) {
      appendersByFollowerId.put(appender.getFollowerOrdererId(), appender);
    }
  }

  void sendPending() throws IOException {
    appendersByFollowerId.values().removeIf(appender -> !appender.isRunning());
    for (FollowerAppender appender : appendersByFollowerId.values()) {
      appender.sendPending();
    }
  }

  void onReply(int followerId, AppendReply reply) throws IOException {
    FollowerAppender appender = appendersByFollowerId.get(followerId);
    if (appender != null && appender.isRunning()) {
      appender.onReply(reply);
    }
  }

  /** Ends the leadership of a replica that has lost its quorum, so that its status is truthful. */
  void checkQuorum(long stallMs) throws IOException {
    long nowMs = clockMs.getAsLong();
    long silentCount =
        appendersByFollowerId.values().stream()
            .filter(
                appender ->
                    appender.isRunning()
                        && nowMs - appender.getLastReplyMs() > QUORUM_TIMEOUT_MS + 2 * stallMs)
            .count();
    if (membership.ordererIds().size() - silentCount < membership.getQuorumSize()) {
      LOGGER.info(
          "Ceasing to lead in term {}: {} followers are silent", state.getTerm(), silentCount);
      state.becomeFollower(state.getTerm());
    }
  }
}
