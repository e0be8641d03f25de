package org.wuhollow.consensus.bft.store;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.SegmentedLog;

/**
 * The decided entries, indexed by sequence number. It is synced only at checkpoints; until then the
 * write-ahead log holds the same entries.
 */
public final class DecisionLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DecisionLog.class);

  /**
   * A decided entry.
   *
   * @param commit its commit certificate, or {@link Certificate#ORIGIN} if it was decided as an
   *     ancestor of a later entry
   */
  public record Decision(Entry entry, Certificate commit) {
    public boolean hasCommit() {
      return !commit.signatures().isEmpty();
    }
  }

  private final SegmentedLog log;

  DecisionLog(SegmentedLog log) {
    this.log = log;
  }

  /** Returns null if the decision is pruned, damaged or not yet made. */
  public @Nullable Decision findDecision(long sequence) {
    if (sequence < log.getFirstIndex() || sequence >= log.getNextIndex()) {
      return null;
    }
    try {
      return log.read(sequence, DecisionLog::decodeDecision);
    } catch (DamagedLogException e) {
      LOGGER.warn("{}; other orderers have this decision", e.getMessage());
      return null;
    } catch (IndexOutOfBoundsException e) {
      // A checkpoint on the I/O thread pruned it after the check above.
      return null;
    }
  }

  void append(Decision decision) {
    if (decision.entry().getSequence() < log.getNextIndex()) {
      return;
    }
    ByteWriter writer = new ByteWriter(decision.entry().value().size() + 512);
    decision.entry().encode(writer);
    decision.commit().encode(writer);
    log.append(writer.asByteBuffer());
  }

  /** Discards a log that ends before {@code nextSequence}, since final blocks replace it. */
  void continueAt(long nextSequence) {
    if (log.getNextIndex() < nextSequence) {
      log.reset(nextSequence);
    }
  }

  void syncAndPrune(long retainedSequence) {
    log.sync();
    log.deletePrefix(retainedSequence);
  }

  void close() {
    log.close();
  }

  private static Decision decodeDecision(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    return new Decision(Entry.decode(reader), Certificate.decode(reader));
  }
}
