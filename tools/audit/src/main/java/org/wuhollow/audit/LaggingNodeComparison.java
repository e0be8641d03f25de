package org.wuhollow.audit;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.BlockReader;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.protocol.StoredBlock;

/**
 * Compares each node that ends below the checkpoint with a local peer that reaches it. The hashes
 * of a node's last block cover its earlier blocks.
 */
final class LaggingNodeComparison {
  private final List<PeerLedger> peers;
  private final long checkpointHeight;
  private final Findings findings;

  LaggingNodeComparison(List<PeerLedger> peers, long checkpointHeight, Findings findings) {
    this.peers = peers;
    this.checkpointHeight = checkpointHeight;
    this.findings = findings;
  }

  void compareNodes(List<LedgerSummary.Peer> remotePeers, List<OrdererChain> orderers) {
    peers.forEach(this::comparePeer);
    for (LedgerSummary.Peer peer : remotePeers) {
      peer.runs().stream()
          .max(Comparator.comparingLong(LedgerSummary.Run::computeEndHeight))
          .ifPresent(run -> compareRun(peer.name(), run));
    }
    orderers.forEach(this::compareOrderer);
  }

  private void comparePeer(PeerLedger peer) {
    long height = peer.getHeight();
    if (height < checkpointHeight) {
      readBlock(peer, height)
          .map(
              block ->
                  new LedgerSummary.Run(height, LedgerSummary.summarizeBlock(block).toByteArray()))
          .ifPresent(run -> compareRun(peer.name(), run));
    }
  }

  private void compareRun(String peerName, LedgerSummary.Run run) {
    compareLastBlock(
        peerName,
        "its last block",
        run,
        block ->
            LedgerSummary.summarizeBlock(block).equals(run.getDigest(run.computeEndHeight() - 1)));
  }

  private void compareOrderer(OrdererChain orderer) {
    long height = orderer.hashes().computeEndHeight() - 1;
    compareLastBlock(
        null,
        "the last header of orderer " + orderer.name(),
        orderer.hashes(),
        block -> !orderer.contradictsBlock(height, Header.decode(block.getBlock()).blockHash()));
  }

  private void compareLastBlock(
      @Nullable String peerName,
      String subject,
      LedgerSummary.Run run,
      Predicate<StoredBlock> isEqual) {
    long height = run.computeEndHeight() - 1;
    if (height < run.firstHeight() || height >= checkpointHeight) {
      return;
    }
    Optional<StoredBlock> expected =
        peers.stream()
            .filter(peer -> peer.getHeight() >= checkpointHeight)
            .flatMap(peer -> readBlock(peer, height).stream())
            .findFirst();
    if (expected.isEmpty()) {
      findings.addFailure(
          peerName,
          height,
          subject + " was not compared: no peer here holds both that block and the checkpoint's");
    } else if (!isEqual.test(expected.get())) {
      findings.addFailure(peerName, height, subject + " differs from the checkpoint's ledger");
    }
  }

  /** Returns empty if {@code peer} lacks the block, or after reporting its damage. */
  private Optional<StoredBlock> readBlock(PeerLedger peer, long height) {
    BlockLog log =
        peer.logs().stream().filter(each -> each.holdsHeight(height)).findFirst().orElse(null);
    if (log == null) {
      return Optional.empty();
    }
    try (var reader = new BlockReader(log, height)) {
      Optional<StoredBlock> block = Optional.ofNullable(reader.readBlock());
      block.ifPresent(stored -> Header.decode(stored.getBlock()));
      return block;
    } catch (BadDataException | IOException e) {
      findings.addFailure(peer.name(), height, "cannot be read: " + e.getMessage());
      return Optional.empty();
    }
  }
}
