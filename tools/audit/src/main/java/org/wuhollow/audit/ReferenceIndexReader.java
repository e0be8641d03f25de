package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.log.RunFile;
import org.wuhollow.audit.state.StateValue;

/** Verifies the checksums of a peer's reference index, and sums its holders between two heights. */
record ReferenceIndexReader(PeerLedger peer, long minHeight, long maxHeight) {
  private static final RunFile.Format FORMAT =
      new RunFile.Format(
          "data/reference-index", /* magic= */ 0x57485246, /* entryBytes= */ 64); // "WHRF"

  /** Bounds the holders of one run whose request hashes are compared one by one. */
  private static final int MAX_LISTED_HOLDERS = 1 << 16;

  private record StoredHolder(
      ByteString key, long position, int flag, long requestHash, ByteString transactionId) {
    long getHeight() {
      return position / StateValue.VERSIONS_PER_BLOCK;
    }

    long computeHash(long assumedRequestHash) {
      return ReferenceSpan.hashHolder(key, position, flag, assumedRequestHash, transactionId);
    }
  }

  /** The sum is valid if {@code lastUnhashedHeight} stays at {@code unhashedHeight}. */
  private static final class HolderSum {
    final long unhashedHeight;
    final List<ReferenceSpan.Holder> outsideHolders = new ArrayList<>();
    long lastUnhashedHeight;
    long sum;
    boolean omitsRequestHashes;

    HolderSum(long unhashedHeight) {
      this.unhashedHeight = unhashedHeight;
      lastUnhashedHeight = unhashedHeight;
    }

    void addHolder(RunFile file, StoredHolder holder) {
      long height = holder.getHeight();
      long hash = holder.computeHash(holder.requestHash);
      if (height < file.firstHeight() || height > file.lastHeight()) {
        outsideHolders.add(new ReferenceSpan.Holder(height, hash));
      } else if (holder.requestHash == ReferenceSpan.UNKNOWN_REQUEST) {
        sum += hash;
        lastUnhashedHeight = Math.max(lastUnhashedHeight, height);
      } else if (height > unhashedHeight) {
        sum += hash;
      } else {
        sum += holder.computeHash(ReferenceSpan.UNKNOWN_REQUEST);
        if (outsideHolders.size() < MAX_LISTED_HOLDERS) {
          outsideHolders.add(new ReferenceSpan.Holder(height, hash));
        } else {
          omitsRequestHashes = true;
        }
      }
    }
  }

  List<ReferenceSpan> readSpans(Findings findings) throws IOException {
    return RunFile.readRuns(peer, FORMAT, findings, file -> readRun(file, findings)).stream()
        .filter(span -> span.firstHeight() <= span.lastHeight())
        .toList();
  }

  /** Reads a run with unknown request hashes twice, since the first pass finds their heights. */
  private ReferenceSpan readRun(RunFile file, Findings findings) throws IOException {
    long floorHeight = Math.max(file.firstHeight(), minHeight) - 1;
    ReferenceSpan span = sumHolders(file, floorHeight, findings);
    return span.lastUnhashedHeight() == floorHeight
        ? span
        : sumHolders(file, span.lastUnhashedHeight(), findings);
  }

  private ReferenceSpan sumHolders(RunFile file, long unhashedHeight, Findings findings)
      throws IOException {
    var holders = new HolderSum(unhashedHeight);
    int organizationId =
        file.readEntries(
            entry -> {
              StoredHolder holder = decodeHolder(entry);
              if (holder.getHeight() >= minHeight && holder.getHeight() <= maxHeight) {
                holders.addHolder(file, holder);
              }
            });
    if (holders.omitsRequestHashes) {
      findings.addWarning(
          peer.name(),
          "not all request hashes up to block "
              + unhashedHeight
              + " were compared in "
              + file.path());
    }
    return new ReferenceSpan(
        peer.name(),
        organizationId,
        Math.max(file.firstHeight(), minHeight),
        Math.min(file.lastHeight(), maxHeight),
        holders.lastUnhashedHeight,
        holders.sum,
        holders.outsideHolders);
  }

  private static StoredHolder decodeHolder(ByteBuffer entry) {
    ByteString key = ByteString.copyFrom(entry, ReferenceSpan.KEY_BYTES);
    long outcome = entry.getLong();
    long requestHash = entry.getLong();
    return new StoredHolder(
        key,
        outcome >>> Byte.SIZE,
        (int) (outcome & 0xff),
        requestHash,
        ByteString.copyFrom(entry, Digest.BYTES));
  }
}
