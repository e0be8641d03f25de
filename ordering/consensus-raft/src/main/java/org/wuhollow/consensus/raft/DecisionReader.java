package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** Reads committed entries from the log, in order, from where the application stands. */
final class DecisionReader {
  private static final int MAX_BATCH_COUNT = 64;

  /** A committed value. */
  record Decision(LogPosition position, ByteString value) {}

  private final RaftState state;
  private LogPosition lastRead;

  DecisionReader(RaftState state, LogPosition lastApplied) {
    this.state = state;
    this.lastRead = lastApplied;
  }

  LogPosition getLastRead() {
    return lastRead;
  }

  void skipTo(LogPosition position) {
    if (position.index() > lastRead.index()) {
      lastRead = position;
    }
  }

  /** Returns whether the next entry is purged, so that only final blocks can bridge the gap. */
  boolean isBehindLog() {
    return hasUnreadEntry()
        && state.getServer().getLog().getTermIndex(lastRead.index() + 1) == null;
  }

  /** Returns the next decisions, without the leaders' no-ops; empty if there are none. */
  List<Decision> readDecisions() throws IOException {
    List<Decision> decisions = new ArrayList<>();
    while (decisions.size() < MAX_BATCH_COUNT && hasUnreadEntry()) {
      LogEntryProto entry = state.getServer().getLog().get(lastRead.index() + 1);
      if (entry == null) {
        break;
      }
      lastRead = new LogPosition(entry.getTerm(), entry.getIndex());
      if (entry.hasStateMachineLogEntry()) {
        ByteBuffer value = entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer();
        decisions.add(new Decision(lastRead, ByteString.copyFrom(value)));
      }
    }
    return decisions;
  }

  private boolean hasUnreadEntry() {
    return lastRead.index() < state.getServer().getLog().getLastCommittedIndex();
  }
}
