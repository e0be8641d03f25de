package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.validate.BlockContext;
import org.wuhollow.audit.validate.Epoch;
import org.wuhollow.audit.validate.UpdateChecker;
import org.wuhollow.protocol.Block;

/**
 * Reads the authentic chain from the peers' logs: from the longest that holds the next block, and
 * from another one after damage, so that one bad copy does not end the audit.
 */
final class ChainReader implements AutoCloseable {
  /** A final block, with the epoch in force after it. */
  record ChainBlock(BlockContext context, List<ByteString> payloads, Epoch nextEpoch) {
    long countPayloadBytes() {
      return payloads.stream().mapToLong(ByteString::size).sum();
    }
  }

  private record Source(String peerName, BlockLog log) {}

  private record DecodedBlock(Header header, Block block) {}

  private final List<Source> unusedSources = new ArrayList<>();
  private final SignatureVerifier verifier;
  private final Findings findings;
  private final Executor executor;
  private final long lastHeight;
  private @Nullable ParallelBlockReader<DecodedBlock> reader;
  private String peerName = "";
  private long height;
  private long horizon;
  private ByteString blockHash;
  private volatile Epoch epoch;

  ChainReader(
      List<PeerLedger> peers,
      ChainPosition start,
      SignatureVerifier verifier,
      Findings findings,
      Executor executor) {
    peers.forEach(
        peer -> peer.logs().forEach(log -> unusedSources.add(new Source(peer.name(), log))));
    unusedSources.sort(Comparator.comparingLong(source -> -source.log.lastHeight()));
    this.verifier = verifier;
    this.findings = findings;
    this.executor = executor;
    this.lastHeight = peers.stream().mapToLong(PeerLedger::getHeight).max().orElse(0);
    epoch = start.epoch();
    height = start.height();
    horizon = start.horizon();
    blockHash = start.verdict().blockHash();
  }

  long getLastHeight() {
    return lastHeight;
  }

  /** Returns the next block, or null if no peer has an authentic copy of it. */
  @Nullable ChainBlock readBlock() throws IOException {
    for (var current = selectReader(); current != null; current = selectReader()) {
      try {
        DecodedBlock decoded = current.takeResult();
        if (decoded != null) {
          return appendBlock(decoded.header, decoded.block);
        }
      } catch (BadDataException e) {
        findings.addFailure(
            peerName,
            Math.min(current.getNextReadHeight(), height + 1),
            String.valueOf(e.getMessage()));
      }
      close();
    }
    if (unusedSources.stream().anyMatch(source -> source.log.lastHeight() > height)) {
      findings.addFailure(
          null,
          height + 1,
          "no peer here holds an intact copy, so later blocks cannot be re-validated");
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /**
   * Checks what any copy of the block at {@code height} must satisfy beyond {@link Header#decode}.
   */
  static void authenticateBlock(
      Header header,
      Block block,
      long height,
      ByteString previousBlockHash,
      Epoch epoch,
      SignatureVerifier verifier) {
    require(header.height() == height, "the header states height " + header.height());
    require(
        header.previousBlockHash().equals(previousBlockHash),
        "the header does not link to the previous block");
    require(
        header.configurationNumber() == epoch.getConfiguration().getNumber(),
        "the header names another configuration than the one in force");
    epoch.checkFinality(header, block.getSignedHeader(), verifier);
  }

  private DecodedBlock decodeBlock(Block block) {
    Header header = Header.decode(block);
    try {
      epoch.checkFinality(header, block.getSignedHeader(), verifier);
    } catch (BadDataException _) {
      // This call only fills the verifier's cache. appendBlock repeats it in the block's own epoch.
    }
    return new DecodedBlock(header, block);
  }

  private ChainBlock appendBlock(Header header, Block block) {
    authenticateBlock(header, block, height + 1, blockHash, epoch, verifier);
    Epoch nextEpoch =
        header.isConfiguration()
            ? UpdateChecker.applyUpdate(epoch, header.height(), block.getPayloads(0), verifier)
            : epoch;
    horizon = epoch.computeHorizon(horizon, header.height());
    ChainBlock appended =
        new ChainBlock(
            new BlockContext(header, epoch, horizon),
            header.isConfiguration() ? List.of() : block.getPayloadsList(),
            nextEpoch);
    height = header.height();
    blockHash = header.blockHash();
    epoch = nextEpoch;
    return appended;
  }

  private @Nullable ParallelBlockReader<DecodedBlock> selectReader() {
    for (int i = 0; reader == null && i < unusedSources.size(); i++) {
      if (unusedSources.get(i).log.holdsHeight(height + 1)) {
        Source source = unusedSources.remove(i);
        peerName = source.peerName;
        reader =
            new ParallelBlockReader<>(
                source.log,
                height + 1,
                source.log.lastHeight(),
                (_, stored) -> decodeBlock(stored.getBlock()),
                executor);
      }
    }
    return reader;
  }
}
