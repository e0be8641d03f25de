package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares this peer's commit hashes with those that other peers report. A mismatch only raises an
 * alarm: either side may be wrong, and one lying peer must not be able to stop another.
 * Thread-safe.
 */
public final class CommitHashComparator {
  private static final Logger LOG = LoggerFactory.getLogger(CommitHashComparator.class);
  private static final int RETAINED_HASH_COUNT = 1024;

  /** The first height at which {@code peerId} reported a commit hash other than this peer's. */
  public record Mismatch(int peerId, long height) {}

  private record Report(long height, ByteString commitHash) {}

  private final TreeMap<Long, ByteString> localHashByHeight = new TreeMap<>();
  private final Map<Integer, Report> pendingReportByPeerId = new HashMap<>();
  private final Map<Integer, Mismatch> mismatchByPeerId = new TreeMap<>();

  synchronized void recordLocalHash(long height, ByteString commitHash) {
    localHashByHeight.put(height, commitHash);
    if (localHashByHeight.size() > RETAINED_HASH_COUNT) {
      localHashByHeight.pollFirstEntry();
    }
    pendingReportByPeerId.entrySet().removeIf(entry -> compare(entry.getKey(), entry.getValue()));
  }

  synchronized void recordReport(int peerId, long height, ByteString commitHash) {
    Report report = new Report(height, commitHash);
    if (!compare(peerId, report)) {
      // The older report is kept, or a peer that is always a little behind would never compare.
      pendingReportByPeerId.putIfAbsent(peerId, report);
    }
  }

  synchronized List<Mismatch> listMismatches() {
    return List.copyOf(mismatchByPeerId.values());
  }

  /** Returns false if this peer has not committed the report's height yet. */
  private boolean compare(int peerId, Report report) {
    if (localHashByHeight.isEmpty() || report.height() > localHashByHeight.lastKey()) {
      return false;
    }
    ByteString localHash = localHashByHeight.get(report.height());
    if (localHash == null) {
      return true;
    }
    Mismatch mismatch = mismatchByPeerId.get(peerId);
    if (localHash.equals(report.commitHash())) {
      if (mismatch != null && report.height() >= mismatch.height()) {
        mismatchByPeerId.remove(peerId);
      }
    } else if (mismatch == null) {
      mismatchByPeerId.put(peerId, new Mismatch(peerId, report.height()));
      LOG.error(
          "Peer {} reports another commit hash at height {}. Audit the ledgers of both peers.",
          peerId,
          report.height());
    }
    return true;
  }
}
