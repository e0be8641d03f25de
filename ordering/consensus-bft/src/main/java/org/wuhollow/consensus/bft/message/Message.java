package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.orderer.rejoin.RejoinStatus;

/** What replicas send each other. The channel authenticates the sender. */
public sealed interface Message {
  /** The leader's proposal. {@code signature} is its PREPARE vote for the entry. */
  record PrePrepare(long view, Entry entry, ByteString signature) implements Message {
    public Statement getStatement() {
      return new Statement(Phase.PREPARE, view, entry.id());
    }
  }

  /**
   * The sender's vote.
   *
   * @param leaderSignature the leader's signature on the same PREPARE statement, which exposes a
   *     leader that equivocates; otherwise empty
   */
  record Vote(Statement statement, ByteString signature, ByteString leaderSignature)
      implements Message {}

  /** A certificate that the recipient may lack. */
  record Certified(Certificate certificate) implements Message {}

  /** Tells the leader of {@code view} that the sender has left all lower views. */
  record ViewChange(long view, Certificate lock, ByteString signature) implements Message {}

  /** A view change without its certificate. */
  record LockReport(int ordererId, Rank lockRank, ByteString signature) {}

  /** Starts a view from {@code base}, the highest of a quorum's locks. */
  record NewView(long view, List<LockReport> reports, Certificate base) implements Message {}

  /**
   * The periodic sign of life, which also tells the recipient what the sender lacks.
   *
   * @param sentAtMs the sender's clock
   * @param echoMs the recipient's last {@code sentAtMs} plus the time since it arrived, or 0
   */
  record Heartbeat(long view, Rank commitRank, boolean isVoting, long sentAtMs, long echoMs)
      implements Message {}

  /** The sender is about to stop, so no replica should wait for it to lead. */
  record Resignation() implements Message {}

  /**
   * Asks for entries above {@code decidedSequence}.
   *
   * @param missingId the highest entry that the sender needs, or the origin if any will do
   */
  record FetchRequest(long decidedSequence, EntryId missingId) implements Message {}

  /** Asks for each decision above {@code decidedSequence} as it is made, for a limited time. */
  record Subscribe(long decidedSequence) implements Message {}

  /**
   * Answers a fetch, or carries new decisions to a subscriber.
   *
   * @param isPruned whether the sender no longer has the requester's next decision
   * @param commit a commit certificate for the first entry, or {@link Certificate#ORIGIN}
   * @param entries each one followed by its parent
   */
  record FetchResponse(boolean isPruned, Certificate commit, List<Entry> entries)
      implements Message {
    public static final int MAX_ENTRY_COUNT = 128;
  }

  /** Asks for the recipient's view and lock once it has entered {@code minView} or a later view. */
  record RejoinRequest(long nonce, long minView) implements Message {}

  /**
   * The sender's durable state.
   *
   * @param isViewUncontested whether no process of the sender has ever wished to leave its view
   */
  record RejoinResponse(
      long nonce,
      RejoinStatus rejoinStatus,
      Certificate viewCertificate,
      Certificate lock,
      boolean isViewUncontested)
      implements Message {
    public RejoinResponse(
        long nonce, RejoinStatus rejoinStatus, Certificate viewCertificate, Certificate lock) {
      this(nonce, rejoinStatus, viewCertificate, lock, false);
    }
  }

  /** Two votes of one orderer for different entries at one phase and rank. */
  record Equivocation(SignedVote first, SignedVote second) implements Message {
    public int getOrdererId() {
      return first.ordererId();
    }
  }
}
