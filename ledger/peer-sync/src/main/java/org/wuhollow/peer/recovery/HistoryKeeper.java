package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.Segment;
import org.wuhollow.peer.commit.SegmentStore;

/**
 * The steps that reconcile an open ledger's {@link BlockManifest}: first with the files, and then
 * with its goal, in which no segment is damaged or missing and the old ones are archived.
 */
final class HistoryKeeper {
  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(5);

  /** The backfill leaves this much disk space to new blocks. */
  private static final int RESERVED_SEGMENT_COUNT = 4;

  private final RecoveryContext context;
  private final LedgerEnvironment environment;
  private final Ledger ledger;
  private final BlockLog log;
  private final SegmentStore store;

  // Separate, since a repair that keeps failing would shrink the backfill's segments.
  private final LogRepairer repairer;
  private final LogRepairer backfiller;

  private final long initialFirstHeight;
  private long nextListingNanos;
  private boolean areObsoleteFilesDeleted;

  HistoryKeeper(RecoveryContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    environment = context.environment();
    log = ledger.getBlockLog();
    store = log.getSegmentStore();
    repairer = new LogRepairer(log, context.sources().createBlockSupplier(ledger));
    backfiller = new LogRepairer(log, context.sources().createBlockSupplier(ledger));
    initialFirstHeight = log.getFirstHeight();
    nextListingNanos = context.clock().getNanos();
  }

  /** These also run while the peer is not ready: empty orderers can be waiting for its blocks. */
  List<MaintenanceLoop.Step> listSteps() {
    return List.of(
        this::reconcileManifest, this::repairSegment, this::attachSegments, store::removeDuplicate);
  }

  boolean archiveSegment() throws IOException {
    return context.archiveSegment(log);
  }

  /**
   * Archives or backfills one segment. Archiving comes first, and its failure ends the step, so
   * that the backfill does not fill the main disk.
   */
  boolean archiveOrBackfillSegment() throws IOException, InterruptedException {
    if (archiveSegment()) {
      return true;
    }
    if (log.getFirstHeight() <= 1
        || (context.archiveAfterSegments() > 0 && !store.getManifest().isBackfillPending())) {
      return false;
    }
    requireFreeSpace(environment.getArchiveDirectory());
    backfillSegment();
    return true;
  }

  /**
   * Works without the archive, since the peer is not ready while an index lacks blocks.
   *
   * @param neededHeight the lowest block that is fetched even if the operator took it offline
   */
  boolean backfillNeededSegment(long neededHeight) throws IOException, InterruptedException {
    if (log.getFirstHeight() <= Math.max(1, neededHeight)) {
      return false;
    }
    backfillSegment();
    return true;
  }

  private void backfillSegment() throws IOException, InterruptedException {
    context
        .progress()
        .update(
            RecoveryProgress.Phase.BACKFILLING,
            1 - (double) log.getFirstHeight() / initialFirstHeight,
            0);
    requireFreeSpace(environment.getBlockDirectory());
    backfiller.backfillSegment(this::indexSegment);
  }

  /** For a ready peer. Once its log has no gap, it holds every displaced block again. */
  boolean deleteObsoleteFiles() throws IOException {
    if (areObsoleteFilesDeleted || store.getManifest().isBackfillPending()) {
      return false;
    }
    store.deleteDisplacedBlocks();
    environment.fileSystem().deleteIfExists(environment.getAdminApprovalFile());
    areObsoleteFilesDeleted = true;
    return true;
  }

  private boolean reconcileManifest() throws IOException {
    if (store.isManifestOutdated() || context.clock().hasReached(nextListingNanos)) {
      store.reconcile();
      nextListingNanos = context.clock().getNanos() + LISTING_INTERVAL.toNanos();
    }
    store.saveManifest();
    return false;
  }

  private boolean repairSegment() throws IOException, InterruptedException {
    List<Segment> segments = store.getManifest().listSegmentsToRepair();
    if (segments.isEmpty()) {
      return false;
    }
    context.progress().setPhase(RecoveryProgress.Phase.REPAIRING);
    // At random, so that a segment which no peer can supply does not block the others.
    repairer.repairSegment(segments.get(context.random().nextInt(segments.size())));
    return true;
  }

  private boolean attachSegments() throws IOException {
    long firstHeight = log.getFirstHeight();
    Optional<Segment> segment;
    do {
      segment = store.attachSegment();
      segment.ifPresent(this::indexSegment);
    } while (segment.isPresent()
        && !Thread.currentThread().isInterrupted()
        && !context.clock().hasReached(nextListingNanos));
    return log.getFirstHeight() < firstHeight;
  }

  private void indexSegment(Segment segment) {
    ledger.indexBackfilledBlocks(segment.firstHeight(), segment.lastHeight());
  }

  private void requireFreeSpace(Path directory) throws IOException {
    long reservedBytes = RESERVED_SEGMENT_COUNT * log.getSegmentBytes();
    if (environment.fileSystem().getUsableBytes(directory) < reservedBytes) {
      throw new IOException(
          "the backfill waits until " + directory + " has " + reservedBytes + " free bytes");
    }
  }
}
