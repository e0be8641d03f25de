package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/** Compares what peers have stored with the re-validated chain. Thread-safe. */
final class PeerComparison {
  private final List<Replay.ExpectedBlock> expectedBlocks;
  private final SignatureVerifier verifier;
  private final Findings findings;
  private final Executor executor;

  PeerComparison(
      List<Replay.ExpectedBlock> expectedBlocks,
      SignatureVerifier verifier,
      Findings findings,
      Executor executor) {
    this.expectedBlocks = expectedBlocks;
    this.verifier = verifier;
    this.findings = findings;
    this.executor = executor;
  }

  /** Reports the peer's first bad block, and returns the last height that was found equal. */
  long comparePeer(PeerLedger peer) {
    long equalHeight = 0;
    for (BlockLog log : peer.logs()) {
      long height = log.getFirstHeight();
      if (height > equalHeight + 1) {
        findings.addWarning(
            peer.name(), "holds no copy of blocks " + (equalHeight + 1) + " to " + (height - 1));
      }
      try (ParallelBlockReader<Header> reader =
          new ParallelBlockReader<>(
              log, height, expectedBlocks.size() - 1L, this::compareBlock, executor)) {
        for (; reader.takeResult() != null; height++) {
          equalHeight = Math.max(equalHeight, height);
        }
      } catch (BadDataException | IOException e) {
        findings.addFailure(
            peer.name(),
            height,
            e instanceof IOException ? "cannot be read: " + e : String.valueOf(e.getMessage()));
        break;
      }
    }
    return equalHeight;
  }

  /** Like {@link #comparePeer}, for a peer on another host. */
  long compareSummary(LedgerSummary.Peer peer) {
    peer.failures()
        .forEach(failure -> findings.addFailure(peer.name(), failure.height(), failure.message()));
    long equalHeight = 0;
    for (LedgerSummary.Run run : peer.runs()) {
      for (long height = run.firstHeight(); height < run.computeEndHeight(); height++) {
        if (height >= expectedBlocks.size()) {
          findings.addWarning(
              peer.name(),
              "blocks from " + height + " on were not compared: no ledger here holds them");
          return equalHeight;
        }
        if (!run.getDigest(height)
            .equals(LedgerSummary.computeDigest(expectedBlocks.get((int) height).verdict()))) {
          findings.addFailure(
              peer.name(),
              height,
              "the block, its flags or its commit hash differ from the re-validated ones");
          return equalHeight;
        }
        equalHeight = Math.max(equalHeight, height);
      }
    }
    return equalHeight;
  }

  private Header compareBlock(long height, StoredBlock stored) {
    Replay.ExpectedBlock expected = expectedBlocks.get((int) height);
    BlockVerdict verdict = expected.verdict();
    ByteString previousBlockHash = expectedBlocks.get((int) height - 1).verdict().blockHash();
    Header header = Header.decode(stored.getBlock());
    ChainReader.authenticateBlock(
        header, stored.getBlock(), height, previousBlockHash, expected.epoch(), verifier);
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
