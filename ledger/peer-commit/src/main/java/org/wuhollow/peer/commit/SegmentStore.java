package org.wuhollow.peer.commit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.commit.Segment.State;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.SegmentDirectory;
import org.wuhollow.storage.SegmentWriter;
import org.wuhollow.storage.SegmentedLog;

/**
 * Changes the sealed segments of a block log together with their {@link BlockManifest}. One thread
 * makes all changes. A file changes before the stored manifest does, so after a crash {@link
 * #reconcile} finds it like any file that an operator or an earlier release has changed.
 */
public final class SegmentStore {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentStore.class);
  private static final int MAX_DAMAGE_REPORTS = 1_024;

  /** Appends all blocks of a segment. */
  @FunctionalInterface
  public interface SegmentContent<E extends Exception> {
    void appendBlocks(SegmentWriter writer) throws IOException, E;
  }

  private final SegmentedLog tail;
  private final SegmentFiles disk;
  private final ManifestFile manifestFile;
  private final Set<Long> damageReports = ConcurrentHashMap.newKeySet();

  /** Each with all its blocks. One that the manifest lacks duplicates blocks of other files. */
  private List<Segment> files = new ArrayList<>();

  private volatile BlockManifest manifest;
  private @Nullable BlockManifest savedManifest;

  SegmentStore(SegmentedLog tail, SegmentFiles disk, ManifestFile manifestFile) throws IOException {
    this.tail = tail;
    this.disk = disk;
    this.manifestFile = manifestFile;
    manifest = manifestFile.readManifest();
    reconcile();
    if (hasBlocksAboveLog()) {
      tail.skipTo(findHighestBlock() + 1);
      reconcile();
    }
    while (attachSegment().isPresent()) {
      // Each call lowers the first height.
    }
    try {
      while (removeDuplicate()) {
        // Each call changes one file.
      }
    } catch (ChainMismatchException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn("Cannot remove duplicate blocks yet: {}", e.toString());
    }
  }

  public BlockManifest getManifest() {
    return manifest;
  }

  /** Returns whether the manifest lacks a sealed segment or reported damage. */
  public boolean isManifestOutdated() {
    return !damageReports.isEmpty()
        || manifest.getLastHeight() + 1 != tail.getActiveSegmentFirstIndex();
  }

  /** Only a log that is being opened can continue above such blocks. */
  public boolean hasBlocksAboveLog() {
    return findHighestBlock() >= tail.getNextIndex();
  }

  /**
   * Updates the manifest from the directories and the reported damage.
   *
   * @throws ChainMismatchException if a file is of another chain; the manifest is then unchanged
   */
  public void reconcile() throws IOException {
    List<Long> damagedHeights = new ArrayList<>(damageReports);
    damagedHeights.stream()
        .filter(
            height -> height >= tail.getActiveSegmentFirstIndex() && height < tail.getNextIndex())
        .forEach(tail::sealThrough);
    long tailHeight = tail.getActiveSegmentFirstIndex();
    // A file that is not served yet may still be growing, while an operator copies it.
    boolean isSettled =
        damagedHeights.isEmpty() && manifest.getFirstRetainedHeight() == manifest.firstHeight();
    List<Segment> found = disk.listFiles(manifest, tailHeight, isSettled ? files : List.of());
    BlockManifest next = manifest.reconcile(found, tailHeight - 1);
    if (!found.equals(files)) {
      next = verifyBoundaries(next);
      for (Segment file : found) {
        verifyDuplicate(next, file);
      }
    }
    for (long height : damagedHeights) {
      next = next.withDamageAt(height);
      damageReports.remove(height);
    }
    files = found;
    manifest = next;
  }

  /** Ends the last segment, so that the manifest lists every block. No thread may append. */
  public void sealAllBlocks() throws IOException {
    if (tail.getNextIndex() > tail.getActiveSegmentFirstIndex()) {
      tail.sealThrough(tail.getNextIndex() - 1);
    }
    reconcile();
  }

  /** Makes the manifest durable, if it has changed. */
  public void saveManifest() {
    if (!manifest.equals(savedManifest)) {
      manifestFile.writeManifest(manifest);
      savedManifest = manifest;
    }
  }

  /** Serves the segment below the first height, if it has a file that links to the next block. */
  public Optional<Segment> attachSegment() throws ChainMismatchException {
    long height = manifest.firstHeight() - 1;
    Segment segment = manifest.findSegment(height).filter(Segment::hasFile).orElse(null);
    if (segment == null) {
      return Optional.empty();
    }
    OptionalLong unreadableHeight = verifyLink(manifest, height);
    if (unreadableHeight.isPresent()) {
      reportDamage(unreadableHeight.getAsLong());
      return Optional.empty();
    }
    manifest = manifest.withFirstHeight(segment.firstHeight());
    return Optional.of(segment);
  }

  /** Returns a block from any file that has it intact, even one that is not served. */
  public Optional<StoredBlock> findCopy(long height) {
    return disk.findBlock(manifest, height)
        .or(
            () ->
                files.stream().flatMap(file -> disk.findInFile(file, height).stream()).findFirst());
  }

  /**
   * Returns a block above {@code lastHeight} that only the file has which {@link #writeSegment}
   * would replace. It is reported as damaged, and must be repaired first.
   */
  public OptionalLong findSoleCopyAbove(long firstHeight, long lastHeight) throws IOException {
    return findSoleCopy(selectLocation(firstHeight), firstHeight, lastHeight + 1);
  }

  /** Replaces a segment, or the upper part of one that has no file. */
  public <E extends Exception> Segment writeSegment(
      long firstHeight, long lastHeight, SegmentContent<E> content) throws IOException, E {
    State state = selectLocation(firstHeight);
    SegmentDirectory directory = disk.getDirectory(state);
    try (SegmentWriter writer = directory.writeSegment(firstHeight)) {
      content.appendBlocks(writer);
      writer.finish();
    }
    var segment = new Segment(firstHeight, lastHeight, state, directory.getSizeBytes(firstHeight));
    recordFile(segment);
    return segment;
  }

  /** Archives the oldest online segment below the {@code retainedCount} latest sealed ones. */
  public boolean archiveOldestSegment(int retainedCount) throws IOException {
    SegmentDirectory online = disk.getDirectory(State.ONLINE);
    SegmentDirectory archive = disk.getDirectory(State.ARCHIVED);
    Segment segment =
        manifest
            .streamSegments()
            .limit(Math.max(0, manifest.segmentByFirstHeight().size() - retainedCount))
            .filter(old -> old.state() == State.ONLINE && manifest.isIntact(old))
            .filter(old -> files.contains(old) && !archive.hasSegment(old.firstHeight()))
            .findFirst()
            .orElse(null);
    if (segment == null) {
      return false;
    }
    long height = segment.firstHeight();
    online.copy(height, archive);
    recordFile(new Segment(height, segment.lastHeight(), State.ARCHIVED, segment.sizeBytes()));
    online.delete(height);
    files.remove(segment);
    return true;
  }

  /**
   * Removes from one file the blocks that the manifest has in others, after comparing each. Returns
   * false if no file has such blocks, or if their other copies need a repair first.
   */
  public boolean removeDuplicate() throws IOException {
    for (Segment file : List.copyOf(files)) {
      Segment used = manifest.segmentByFirstHeight().get(file.firstHeight());
      long usedHeight =
          used != null && used.state() == file.state() ? used.lastHeight() : file.firstHeight() - 1;
      if (usedHeight < file.lastHeight()
          && streamOverlappingSegments(file).allMatch(manifest::isIntact)
          && findSoleCopy(file.state(), file.firstHeight(), usedHeight + 1).isEmpty()) {
        if (usedHeight < file.firstHeight()) {
          disk.getDirectory(file.state()).delete(file.firstHeight());
          files.remove(file);
        } else {
          trimFile(file, usedHeight);
        }
        return true;
      }
    }
    return false;
  }

  /** No read of a block checks the file header, but the audit does. */
  public void repairFileHeader(Segment segment) throws IOException {
    if (manifest.isIntact(segment)
        && disk.getDirectory(segment.state()).repairFileHeader(segment.firstHeight())) {
      LOG.warn("Repaired the file header of the segment at height {}", segment.firstHeight());
    }
  }

  /**
   * Ends the log before the segment that holds {@code height}, so that the peer validates the later
   * blocks again. Their files stay until {@link #deleteDisplacedBlocks}. Returns false, and changes
   * nothing, if that segment or a later one is archived.
   */
  public boolean displaceBlocksFrom(long height) throws IOException {
    long fileHeight =
        files.stream()
            .mapToLong(Segment::firstHeight)
            .filter(first -> first <= height)
            .max()
            .orElse(0);
    if (fileHeight == 0
        || files.stream()
            .anyMatch(file -> file.state() == State.ARCHIVED && file.lastHeight() >= fileHeight)) {
      return false;
    }
    tail.displaceSegmentsFrom(height);
    reconcile();
    saveManifest();
    return true;
  }

  public void deleteDisplacedBlocks() throws IOException {
    tail.deleteDisplacedSegments();
  }

  /** For any thread. The next {@link #reconcile} records the damage. */
  void reportDamage(long height) {
    if (manifest.findSegment(height).map(manifest::isIntact).orElse(true)
        && damageReports.size() < MAX_DAMAGE_REPORTS
        && damageReports.add(height)) {
      LOG.warn(
          "Stored block {} is damaged or unreadable, and is refetched from other peers", height);
    }
  }

  /** Continues the log at {@code nextHeight}, and records the skipped blocks as missing. */
  void skipTo(long nextHeight) throws IOException {
    sealAllBlocks();
    long gapHeight = tail.getNextIndex();
    manifest =
        manifest
            .withSegment(new Segment(gapHeight, nextHeight - 1, State.MISSING, 0))
            .withFirstHeight(nextHeight);
    // No file shows that these blocks are missing and not offline, so the manifest goes first.
    saveManifest();
    tail.skipTo(nextHeight);
  }

  /** Only an intact block shows that the chain has reached its height, an offset file does not. */
  private long findHighestBlock() {
    long highest = tail.getNextIndex() - 1;
    for (Segment file : files.reversed()) {
      long height = Math.max(highest + 1, file.firstHeight());
      while (disk.findInFile(file, height).isPresent()) {
        highest = height++;
      }
    }
    return highest;
  }

  private void recordFile(Segment file) {
    files.removeIf(old -> old.firstHeight() == file.firstHeight() && old.state() == file.state());
    files.add(file);
    manifest = manifest.withSegment(file);
  }

  /**
   * An archive can outlive its log, and so belong to a chain that the members have discarded. This
   * checks the links where the directory changes, and where new files meet recorded ones.
   */
  private BlockManifest verifyBoundaries(BlockManifest next) throws ChainMismatchException {
    BlockManifest verified = next;
    for (Segment segment : next.streamSegments().filter(Segment::hasFile).toList()) {
      long height = segment.lastHeight();
      Segment upper = next.findSegment(height + 1).orElse(null);
      boolean isRecorded = manifest.containsSegment(segment);
      if (upper != null
          && upper.state() == segment.state()
          && isRecorded == manifest.containsSegment(upper)) {
        continue;
      }
      long unreadableHeight = verifyLink(next, height).orElse(0);
      verified = verified.withDamageAt(unreadableHeight);
      if (unreadableHeight > height && !isRecorded && segment.state() == State.ARCHIVED) {
        verified = verified.withFirstHeight(Math.max(verified.firstHeight(), unreadableHeight));
      }
    }
    return verified;
  }

  /** Returns the height of a block that prevents the check, since it is unreadable. */
  private OptionalLong verifyLink(BlockManifest current, long height)
      throws ChainMismatchException {
    boolean hasNext = height + 1 < tail.getNextIndex();
    StoredBlock block = disk.findBlock(current, height).orElse(null);
    StoredBlock next = disk.findBlock(current, height + 1).orElse(null);
    if (block == null) {
      return OptionalLong.of(height);
    }
    if (next == null) {
      return hasNext ? OptionalLong.of(height + 1) : OptionalLong.empty();
    }
    BlockLinks.requireLink(height, block, next);
    return OptionalLong.empty();
  }

  /** One block suffices, since its hashes cover all earlier ones. */
  private void verifyDuplicate(BlockManifest next, Segment file) throws ChainMismatchException {
    long height = Math.min(file.lastHeight(), tail.getNextIndex() - 1);
    StoredBlock block =
        next.containsSegment(file) ? null : disk.findBlock(next, height).orElse(null);
    if (block != null) {
      requireSameCommitHash(file, height, block);
      StoredBlock successor = disk.findInFile(file, height + 1).orElse(null);
      if (successor != null) {
        BlockLinks.requireLink(height, block, successor);
      }
    }
  }

  /** A new file goes beside its successor, so that old blocks do not fill the main disk. */
  private State selectLocation(long firstHeight) {
    return manifest.segmentByFirstHeight().tailMap(firstHeight).values().stream()
        .filter(Segment::hasFile)
        .map(Segment::state)
        .findFirst()
        .orElse(State.ONLINE);
  }

  private Stream<Segment> streamOverlappingSegments(Segment file) {
    return manifest.segmentByFirstHeight().headMap(file.lastHeight(), true).values().stream()
        .filter(segment -> segment.lastHeight() >= file.firstHeight());
  }

  /**
   * Returns a block of a file, from {@code startHeight} on, that the log does not hold elsewhere.
   * If there is none, the other copies are equal and durable. It measures the file again, since a
   * wrong manifest must not cost a block.
   */
  private OptionalLong findSoleCopy(State state, long fileHeight, long startHeight)
      throws IOException {
    long blockCount;
    try {
      blockCount = disk.getDirectory(state).countRecords(fileHeight);
    } catch (IOException absentOrUnreadable) {
      blockCount = disk.getDirectory(state).countOffsetEntries(fileHeight);
    }
    var file = new Segment(fileHeight, fileHeight + blockCount - 1, state, 0);
    Set<Segment> copies = new LinkedHashSet<>();
    for (long height = startHeight; height <= file.lastHeight(); height++) {
      StoredBlock block =
          height < tail.getSyncedNextIndex() ? disk.findBlock(manifest, height).orElse(null) : null;
      if (block != null) {
        requireSameCommitHash(file, height, block);
        manifest.findSegment(height).ifPresent(copies::add);
      } else if (disk.findInFile(file, height).isPresent()) {
        reportDamage(height);
        return OptionalLong.of(height);
      }
    }
    for (Segment copy : copies) {
      disk.getDirectory(copy.state()).syncSegment(copy.firstHeight());
    }
    return OptionalLong.empty();
  }

  /** Two peers' copies of a block can have different signatures. */
  private void requireSameCommitHash(Segment file, long height, StoredBlock block)
      throws ChainMismatchException {
    if (!disk.findInFile(file, height)
        .orElse(block)
        .getCommitHash()
        .equals(block.getCommitHash())) {
      throw new ChainMismatchException(height);
    }
  }

  private void trimFile(Segment file, long lastHeight) throws IOException {
    SegmentDirectory directory = disk.getDirectory(file.state());
    this.<IOException>writeSegment(
        file.firstHeight(),
        lastHeight,
        writer -> {
          while (writer.getNextIndex() <= lastHeight) {
            writer.append(directory.read(file.firstHeight(), writer.getNextIndex()));
          }
        });
  }
}
