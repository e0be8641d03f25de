package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;

/**
 * Everything that ends with the current view: the collected votes, this replica's wish to leave,
 * and its roles. A rejoining replica has no role, but collects votes and wishes like any other.
 */
final class ViewState {
  private final Environment environment;
  private final long view;
  private final Consumer<SignedVote> ownVoteConsumer;
  private final VoteCollector prepares;
  private final VoteCollector commits;

  /** Wishes for the next view. */
  private final VoteCollector wishes;

  private @Nullable Voter voter;
  private @Nullable Leader leader;
  private Message.@Nullable ViewChange sentViewChange;
  private Message.@Nullable Vote sentWish;
  private boolean hasWished;

  /** The highest sequence number that had over f COMMIT votes at the last tick. */
  private long expectedCommitSequence = -1;

  /** Each sequence number is reported once, so that a subscription ends in an idle network. */
  private long checkedCommitSequence = -1;

  ViewState(Environment environment, long view, Consumer<SignedVote> ownVoteConsumer) {
    this.environment = environment;
    this.view = view;
    this.ownVoteConsumer = ownVoteConsumer;
    int quorumSize = environment.membership().quorumSize();
    this.prepares = new VoteCollector(quorumSize);
    this.commits = new VoteCollector(quorumSize);
    this.wishes = new VoteCollector(quorumSize);
  }

  long getView() {
    return view;
  }

  int getLeaderId() {
    return environment.membership().getLeaderId(view);
  }

  @Nullable Voter getVoter() {
    return voter;
  }

  @Nullable Leader getLeader() {
    return leader;
  }

  boolean isOpen() {
    return voter != null && voter.isOpen();
  }

  boolean hasWished() {
    return hasWished;
  }

  EntryId getTipId() {
    return voter == null ? EntryId.ORIGIN : voter.getTipId();
  }

  /** Returns null if the statement is of another view or outside the buffered sequence numbers. */
  @Nullable VoteCollector findCollector(Statement statement) {
    if (statement.phase() == Phase.WISH) {
      return statement.equals(Statement.createWish(view + 1)) ? wishes : null;
    }
    long distance = statement.getSequence() - environment.chain().getDecidedSequence();
    // The base can be far above the last logged decision after a power loss of all replicas, and
    // far below it if they have lost their locks and continue from final blocks.
    boolean isTooFar =
        (distance > environment.settings().getBufferedSequenceCount()
                || distance < -environment.settings().windowSize())
            && statement.getSequence() != getTipId().sequence();
    if (statement.view() != view || isTooFar) {
      return null;
    }
    return statement.phase() == Phase.PREPARE ? prepares : commits;
  }

  /** Takes up the roles, and reports the lock to the leader once the view is durable. */
  void startVoting(Runnable onStateChanged) {
    voter = new Voter(environment, view, ownVoteConsumer);
    if (getLeaderId() == environment.membership().selfId()) {
      leader = new Leader(environment, view, voter);
    }
    Certificate lock = environment.store().getLock();
    if (lock.getView() >= view) {
      return; // The view has started without this replica.
    }
    Message.ViewChange viewChange = environment.outbox().signViewChange(view, lock);
    environment
        .durability()
        .runWhenLockRecorded(
            () -> {
              if (leader == null) {
                sentViewChange = viewChange;
                environment.outbox().send(getLeaderId(), viewChange);
              } else if (environment.store().getView() == view) {
                leader.addViewChange(getLeaderId(), viewChange);
                onStateChanged.run();
              }
            });
  }

  /** Asks for the next view, and returns false if it already has. Voting in this view goes on. */
  boolean wishForNextView() {
    if (hasWished) {
      return false;
    }
    hasWished = true;
    SignedVote wish = environment.outbox().signVote(Statement.createWish(view + 1));
    Runnable sendWish =
        () -> {
          sentWish = new Message.Vote(wish.statement(), wish.signature(), ByteString.EMPTY);
          environment.outbox().broadcast(sentWish);
          ownVoteConsumer.accept(wish);
        };
    if (voter == null) {
      environment.store().runWhenDurable(sendWish);
    } else {
      environment.durability().runWhenViewRecorded(sendWish);
    }
    return true;
  }

  void advance() {
    // Joining once a correct replica has wished makes all correct replicas leave together.
    if (wishes.countVotes(0) > environment.membership().getMaxFaultyCount()) {
      wishForNextView();
    }
    // Votes stay for one more window, so that a late conflicting vote still yields a proof.
    long retainedSequence =
        environment.chain().getDecidedSequence() - environment.settings().windowSize();
    if (voter != null && !voter.isAwaitingNewView()) {
      retainedSequence = Math.min(retainedSequence, getTipId().sequence());
    }
    prepares.removeBelow(retainedSequence);
    commits.removeBelow(retainedSequence);
    if (voter != null) {
      voter.advance();
    }
    if (leader != null) {
      leader.proposeValues();
    }
  }

  /**
   * Returns whether over f COMMIT votes have not grown to a quorum since the last tick. Whenever
   * any replica decides, over f correct ones have sent their COMMIT votes to all.
   */
  boolean checkOverdueCommit() {
    boolean isOverdue =
        Math.max(commits.getHighestCertifiedSequence(), checkedCommitSequence)
            < expectedCommitSequence;
    checkedCommitSequence = expectedCommitSequence;
    expectedCommitSequence =
        commits.findHighestSequenceExceeding(environment.membership().getMaxFaultyCount());
    return isOverdue;
  }

  /** Repeats what may have been lost. Votes are repeated only while nothing commits. */
  void retransmit(boolean isStalled) {
    if (sentWish != null) {
      environment.outbox().broadcast(sentWish);
    }
    if (voter == null) {
      return;
    }
    if (sentViewChange != null && voter.isAwaitingNewView()) {
      environment.outbox().send(getLeaderId(), sentViewChange);
    }
    if (isStalled) {
      if (leader != null) {
        leader.retransmit();
      }
      voter.retransmit();
    }
  }
}
