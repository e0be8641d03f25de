package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/** Compares what peers have stored with the re-validated chain, a span of blocks at a time. */
final class PeerComparison {
  /** How far one peer's copy has been found equal. It ends at the first bad block. */
  private static final class Progress {
    long equalHeight;
    boolean hasFailed;
  }

  private final Map<PeerLedger, Progress> localPeers = new LinkedHashMap<>();
  private final Map<LedgerSummary.Peer, Progress> remotePeers = new LinkedHashMap<>();
  private final long checkpointHeight;
  private final SignatureVerifier verifier;
  private final Findings findings;
  private final Executor executor;

  PeerComparison(
      List<PeerLedger> peers,
      List<LedgerSummary.Peer> summaries,
      long checkpointHeight,
      SignatureVerifier verifier,
      Findings findings,
      Executor executor) {
    peers.forEach(peer -> localPeers.put(peer, new Progress()));
    summaries.forEach(peer -> remotePeers.put(peer, new Progress()));
    this.checkpointHeight = checkpointHeight;
    this.verifier = verifier;
    this.findings = findings;
    this.executor = executor;
  }

  /** {@code positions} are consecutive, and start at the last one of the previous call. */
  void compareBlocks(List<ChainPosition> positions) {
    // Not on the executor, because each comparison waits for tasks of its own there.
    List.copyOf(localPeers.entrySet()).parallelStream()
        .forEach(peer -> comparePeer(peer.getKey(), peer.getValue(), positions));
    remotePeers.forEach((peer, progress) -> compareSummary(peer, progress, positions));
  }

  /** Returns, by peer name, the last height that was found equal. */
  SortedMap<String, Long> finishComparison(long lastHeight) {
    SortedMap<String, Long> heights = new TreeMap<>();
    remotePeers.forEach(
        (peer, progress) -> {
          heights.put(peer.name(), progress.equalHeight);
          peer.failures()
              .forEach(
                  failure -> findings.addFailure(peer.name(), failure.height(), failure.message()));
          if (peer.failures().isEmpty()) {
            checkCoverage(peer);
          }
          if (!progress.hasFailed
              && peer.runs().stream().anyMatch(run -> run.computeEndHeight() > lastHeight + 1)) {
            findings.addFailure(
                peer.name(),
                lastHeight + 1,
                "this and later blocks were not compared with a re-validated ledger; repeat the audit once a peer here holds them");
          }
        });
    localPeers.forEach((peer, progress) -> heights.put(peer.name(), progress.equalHeight));
    localPeers.keySet().stream()
        .filter(peer -> !peer.hasBlockDirectory())
        .forEach(peer -> warnOfNoBlocks(peer.name()));
    if (localPeers.keySet().stream()
        .allMatch(peer -> !peer.hasBlockDirectory() && peer.logs().isEmpty())) {
      findings.addFailure(
          null,
          (Long) null,
          "no peer here has data/blocks, so nothing was audited; run the audit on a peer's host");
    }
    return heights;
  }

  /** A summary of release 0.2.0 or earlier lists no failure for a gap between its runs. */
  private void checkCoverage(LedgerSummary.Peer peer) {
    List<LedgerSummary.Run> runs =
        peer.runs().stream()
            .sorted(Comparator.comparingLong(LedgerSummary.Run::firstHeight))
            .toList();
    if (runs.isEmpty()) {
      warnOfNoBlocks(peer.name());
    }
    long nextHeight = runs.isEmpty() ? 0 : runs.getFirst().firstHeight();
    warnOfMissingBlocks(peer.name(), checkpointHeight + 1, nextHeight);
    for (LedgerSummary.Run run : runs) {
      if (run.firstHeight() > nextHeight) {
        findings.addFailure(
            peer.name(),
            nextHeight,
            "the blocks from here to " + (run.firstHeight() - 1) + " are missing");
      }
      nextHeight = Math.max(nextHeight, run.computeEndHeight());
    }
  }

  private void warnOfNoBlocks(String peerName) {
    findings.addWarning(peerName, "holds no blocks");
  }

  private void warnOfMissingBlocks(String peerName, long expectedHeight, long firstHeight) {
    if (firstHeight > expectedHeight) {
      findings.addWarning(
          peerName, "holds no copy of blocks " + expectedHeight + " to " + (firstHeight - 1));
    }
  }

  private void comparePeer(PeerLedger peer, Progress progress, List<ChainPosition> positions) {
    long startHeight = positions.getFirst().height();
    long lastHeight = positions.getLast().height();
    for (BlockLog log : peer.logs()) {
      long height = Math.max(log.getFirstHeight(), startHeight);
      if (progress.hasFailed || height > Math.min(log.lastHeight(), lastHeight)) {
        continue;
      }
      warnOfMissingBlocks(
          peer.name(), Math.max(progress.equalHeight, checkpointHeight) + 1, height);
      try (ParallelBlockReader<Header> reader =
          new ParallelBlockReader<>(
              log,
              height,
              lastHeight,
              (blockHeight, stored) -> compareBlock(blockHeight, stored, positions),
              executor)) {
        for (; reader.takeResult() != null; height++) {
          progress.equalHeight = Math.max(progress.equalHeight, height);
        }
      } catch (BadDataException | IOException e) {
        progress.hasFailed = true;
        findings.addFailure(
            peer.name(),
            height,
            e instanceof IOException ? "cannot be read: " + e : String.valueOf(e.getMessage()));
      }
    }
  }

  private void compareSummary(
      LedgerSummary.Peer peer, Progress progress, List<ChainPosition> positions) {
    for (LedgerSummary.Run run : peer.runs()) {
      for (ChainPosition position : positions) {
        long height = position.height();
        if (progress.hasFailed || height < run.firstHeight() || height >= run.computeEndHeight()) {
          continue;
        }
        if (run.getDigest(height).equals(LedgerSummary.computeDigest(position.verdict()))) {
          progress.equalHeight = Math.max(progress.equalHeight, height);
        } else {
          progress.hasFailed = true;
          findings.addFailure(
              peer.name(),
              height,
              "the block, its flags or its commit hash differ from the re-validated ones");
        }
      }
    }
  }

  private Header compareBlock(long height, StoredBlock stored, List<ChainPosition> positions) {
    int index = Math.toIntExact(height - positions.getFirst().height());
    BlockVerdict verdict = positions.get(index).verdict();
    Header header = Header.decode(stored.getBlock());
    if (index > 0) {
      ChainPosition previous = positions.get(index - 1);
      ChainReader.authenticateBlock(
          header,
          stored.getBlock(),
          height,
          previous.verdict().blockHash(),
          previous.epoch(),
          verifier);
    }
    require(
        header.blockHash().equals(verdict.blockHash()),
        "the chain forks: orderers signed this block and a different one that another peer holds");
    compareFlags(stored.getFlags(), verdict.flags());
    require(
        stored.getFlagSubjectsList().equals(verdict.flagSubjects()),
        "the stored flag subjects differ from the re-validated ones");
    require(
        stored.getCommitHash().equals(verdict.commitHash()),
        "the stored commit hash differs from the re-validated one");
    return header;
  }

  private static void compareFlags(ByteString stored, ByteString expected) {
    require(
        stored.size() == expected.size(),
        stored.size() + " flags are stored for " + expected.size() + " transactions");
    int index = Arrays.mismatch(stored.toByteArray(), expected.toByteArray());
    if (index >= 0) {
      throw new BadDataException(
          String.format(
              Locale.ROOT,
              "transaction %d is flagged %s, but re-validation gives %s",
              index,
              formatFlag(stored.byteAt(index)),
              formatFlag(expected.byteAt(index))));
    }
  }

  private static String formatFlag(byte number) {
    return Objects.toString(ValidityFlag.forNumber(number), Integer.toString(number & 0xff));
  }
}
