package org.wuhollow.consensus.bft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;

/** Combines the votes of one phase and view. Keeps one vote per orderer and sequence number. */
final class VoteCollector {
  private static final class Slot {
    final Map<Integer, SignedVote> votes = new HashMap<>();
    @Nullable Statement certifiedStatement;
  }

  private final int quorumSize;
  private final NavigableMap<Long, Slot> slots = new TreeMap<>();
  private long highestCertifiedSequence = -1;

  VoteCollector(int quorumSize) {
    this.quorumSize = quorumSize;
  }

  /** Returns false if the vote would change nothing, so that it need not be verified. */
  boolean isNew(int ordererId, Statement statement) {
    Slot slot = slots.get(statement.getSequence());
    if (slot == null) {
      return true;
    }
    SignedVote earlierVote = slot.votes.get(ordererId);
    return !statement.equals(
        earlierVote == null ? slot.certifiedStatement : earlierVote.statement());
  }

  /** Returns a proof if the vote's orderer has signed another entry for the sequence number. */
  @Nullable Equivocation findEquivocation(SignedVote vote) {
    Slot slot = slots.get(vote.statement().getSequence());
    SignedVote earlierVote = slot == null ? null : slot.votes.get(vote.ordererId());
    return earlierVote == null || earlierVote.statement().equals(vote.statement())
        ? null
        : new Equivocation(earlierVote, vote);
  }

  /** Returns the certificate that this verified vote completes, if any. */
  @Nullable Certificate add(SignedVote vote) {
    Statement statement = vote.statement();
    Slot slot = slots.computeIfAbsent(statement.getSequence(), _ -> new Slot());
    if (slot.votes.putIfAbsent(vote.ordererId(), vote) != null
        || slot.certifiedStatement != null
        || slot.votes.size() < quorumSize) {
      return null;
    }
    List<SignedVote> matchingVotes =
        slot.votes.values().stream().filter(other -> other.statement().equals(statement)).toList();
    if (matchingVotes.size() < quorumSize) {
      return null;
    }
    slot.certifiedStatement = statement;
    highestCertifiedSequence = Math.max(highestCertifiedSequence, statement.getSequence());
    return Certificate.create(statement, matchingVotes);
  }

  int countVotes(long sequence) {
    Slot slot = slots.get(sequence);
    return slot == null ? 0 : slot.votes.size();
  }

  /** Returns the highest sequence number with over {@code voteCount} votes, or -1. */
  long findHighestSequenceExceeding(int voteCount) {
    return slots.descendingKeySet().stream()
        .filter(sequence -> countVotes(sequence) > voteCount)
        .findFirst()
        .orElse(-1L);
  }

  /** Returns -1 until these votes have formed a certificate. */
  long getHighestCertifiedSequence() {
    return highestCertifiedSequence;
  }

  void removeBelow(long sequence) {
    while (!slots.isEmpty() && slots.firstKey() < sequence) {
      slots.pollFirstEntry();
    }
  }
}
