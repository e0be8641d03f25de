package org.wuhollow.peer.index;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.StoredBlock;

/**
 * Records which new blocks change none of a contract's invariants, while a snapshot still has the
 * values that they replace. Later, only the blocks that wrote those values could show it.
 */
public final class InvariantMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InvariantMonitor.class);
  private static final int MAX_RANGE_COUNT = 4_096;

  /** A snapshot retains memory and files, so a monitor that stays behind skips its backlog. */
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(10).toNanos();

  private final LedgerView ledger;
  private final int contractId;
  private final int indexerVersion;
  private final Path file;
  private final InvariantTracker tracker;
  private final RangeSet<Long> unchangedHeights;
  private RangeSet<Long> storedHeights;
  private long height;
  private long caughtUpNanos;

  InvariantMonitor(IndexEnvironment environment, int contractId, Indexer indexer) {
    ledger = environment.ledger();
    this.contractId = contractId;
    indexerVersion = indexer.getVersion();
    file = environment.directory().resolve(contractId + "-unchanged-heights");
    tracker = new InvariantTracker(environment, indexer);
    storedHeights = loadHeights();
    unchangedHeights = TreeRangeSet.create(storedHeights);
  }

  /** Each range excludes its lower bound. Only this method is thread-safe. */
  public synchronized RangeSet<Long> getUnchangedHeights() {
    return ImmutableRangeSet.copyOf(unchangedHeights);
  }

  /** Returns false if there is no further block. The first call starts at the ledger's height. */
  public boolean checkNextBlock() {
    LedgerSnapshot snapshot = ledger.acquireSnapshot();
    if (snapshot.getHeight() == height
        || !tracker.canContinueFrom(height)
        || System.nanoTime() - caughtUpNanos > MAX_LAG_NANOS) {
      height = snapshot.getHeight();
      caughtUpNanos = System.nanoTime();
      tracker.startTracking(snapshot);
      return false;
    }
    snapshot.close();
    Optional<StoredBlock> block = ledger.findBlock(height + 1);
    block.ifPresent(this::checkBlock);
    return block.isPresent();
  }

  public void storeHeights() {
    RangeSet<Long> latest = getUnchangedHeights();
    if (latest.equals(storedHeights)) {
      return;
    }
    ByteWriter writer = ChecksummedFile.createWriter();
    ledger.getConfiguration().getNetworkId().encode(writer);
    writer.writeUvarint(indexerVersion);
    for (Range<Long> range : latest.asRanges()) {
      writer.writeUvarint(range.lowerEndpoint()).writeUvarint(range.upperEndpoint());
    }
    try {
      Files.createDirectories(Objects.requireNonNull(file.getParent()));
      ChecksummedFile.writeFile(file, writer);
      storedHeights = latest;
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, e.toString());
    }
  }

  @Override
  public void close() {
    tracker.close();
    storeHeights();
  }

  private void checkBlock(StoredBlock block) {
    var contract = Objects.requireNonNull(ledger.getConfiguration().findContract(contractId));
    boolean isUnchanged = tracker.addBlock(block, contract).isEmpty();
    height++;
    if (isUnchanged) {
      addUnchangedHeight();
    }
  }

  private synchronized void addUnchangedHeight() {
    unchangedHeights.add(Range.openClosed(height - 1, height));
    if (unchangedHeights.asRanges().size() > MAX_RANGE_COUNT) {
      unchangedHeights.remove(unchangedHeights.asRanges().iterator().next());
    }
  }

  private RangeSet<Long> loadHeights() {
    RangeSet<Long> heights = TreeRangeSet.create();
    if (!Files.exists(file)) {
      return heights;
    }
    try {
      var reader = new ByteReader(ChecksummedFile.readContent(file));
      if (Hash.decode(reader).equals(ledger.getConfiguration().getNetworkId())
          && reader.readInt() == indexerVersion) {
        while (reader.getRemaining() > 0) {
          heights.add(Range.openClosed(reader.readUvarint(), reader.readUvarint()));
        }
      }
    } catch (IOException | MalformedDataException e) {
      LOG.warn("Discarding {}: {}", file, e.toString());
      heights.clear();
    }
    return heights;
  }
}
