package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Compares this peer's commit hashes with those that other peers report. Either side of a mismatch
 * may be wrong. Thread-safe.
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

  private final BlockLookup storedBlocks;
  private final Consumer<List<Mismatch>> onMismatch;

  /** {@code onMismatch} gets all mismatches whenever one is added. */
  CommitHashComparator(BlockLookup storedBlocks, Consumer<List<Mismatch>> onMismatch) {
    this.storedBlocks = storedBlocks;
    this.onMismatch = onMismatch;
  }

  /** Returns a halt if so many organizations contradict this peer that one of them is correct. */
  static Optional<Halt> findHalt(NetworkConfiguration configuration, List<Mismatch> mismatches) {
    OrganizationSet activeIds = configuration.getActiveOrganizationIds();
    List<Integer> organizationIds =
        mismatches.stream()
            .flatMap(mismatch -> Stream.ofNullable(configuration.findPeer(mismatch.peerId())))
            .map(NodeDefinition::getOrganizationId)
            .filter(activeIds::contains)
            .distinct()
            .toList();
    return organizationIds.size() > Math.max(1, activeIds.size() / 3)
        ? Optional.of(
            new Halt(
                "peers of organizations "
                    + organizationIds
                    + " report other commit hashes: "
                    + mismatches))
        : Optional.empty();
  }

  synchronized void recordLocalHash(long height, ByteString commitHash) {
    localHashByHeight.put(height, commitHash);
    if (localHashByHeight.size() > RETAINED_HASH_COUNT) {
      localHashByHeight.pollFirstEntry();
    }
    pendingReportByPeerId.entrySet().removeIf(entry -> compare(entry.getKey(), entry.getValue()));
  }

  synchronized void recordReport(int peerId, long height, ByteString commitHash) {
    if (commitHash.isEmpty()) {
      return;
    }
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
      storedBlocks.readBlock(
          report.height(), block -> compareHash(peerId, report, block.getCommitHash()));
    } else {
      compareHash(peerId, report, localHash);
    }
    return true;
  }

  private synchronized void compareHash(int peerId, Report report, ByteString localHash) {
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
      onMismatch.accept(listMismatches());
    }
  }
}
