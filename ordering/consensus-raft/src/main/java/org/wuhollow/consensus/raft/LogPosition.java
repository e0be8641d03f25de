package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.protocol.replication.VoteMarker;

/** The term and index of a log entry, ordered as Raft compares the ends of two logs. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The end of an empty log. Entries have terms from 1 and indexes from 0. */
  static final LogPosition EMPTY = new LogPosition(0, -1);

  static final LogPosition MAX = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Returns a position between the entries of {@code term} and those of all earlier terms. */
  static LogPosition atStartOfTerm(long term) {
    return new LogPosition(term, -1);
  }

  static LogPosition fromTermIndex(@Nullable TermIndex termIndex) {
    return termIndex == null ? EMPTY : new LogPosition(termIndex.getTerm(), termIndex.getIndex());
  }

  /** Index 0 always holds the first leader's no-op, so the index of a decision is at least 1. */
  static LogPosition fromDecision(DecisionPosition position) {
    if (position.sequence() == 0) {
      return EMPTY;
    }
    if (position.resumeToken().size() != Long.BYTES) {
      throw new MalformedDataException(
          "the resume token of decision " + position.sequence() + " is not a Raft term");
    }
    return new LogPosition(
        position.resumeToken().asReadOnlyByteBuffer().getLong(), position.sequence());
  }

  DecisionPosition toDecision() {
    return new DecisionPosition(
        index, ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(term).flip()));
  }

  /** Returns the marker of a replica in {@code currentTerm} whose log ends here. */
  VoteMarker toMarker(long epoch, long currentTerm) {
    return VoteMarkers.create(epoch, currentTerm, term, index + 1);
  }

  TermIndex toTermIndex() {
    return TermIndex.valueOf(term, index);
  }

  boolean isEmpty() {
    return term == 0;
  }

  boolean isBefore(LogPosition other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
