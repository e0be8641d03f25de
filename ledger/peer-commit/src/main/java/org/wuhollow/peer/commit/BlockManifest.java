package org.wuhollow.peer.commit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.peer.commit.Segment.State;

/**
 * Which sealed blocks a peer holds. Immutable, and free of I/O.
 *
 * @param segmentByFirstHeight never overlap. After {@link #reconcile} they have no gap either.
 * @param damagedSegments those with a file in which a read has failed
 * @param firstHeight the lowest block that is served. Files below it are not yet known to belong to
 *     the chain of the blocks above.
 */
public record BlockManifest(
    NavigableMap<Long, Segment> segmentByFirstHeight,
    Set<Segment> damagedSegments,
    long firstHeight) {
  /** Of two copies the archived one stays, since the other would have to be archived again. */
  private static final Comparator<Segment> FILE_PREFERENCE =
      Comparator.comparing(Segment::state).thenComparingLong(Segment::firstHeight);

  static BlockManifest create(
      Collection<Segment> segments, Set<Segment> damagedSegments, long firstHeight) {
    NavigableMap<Long, Segment> segmentByFirstHeight = new TreeMap<>();
    segments.forEach(segment -> segmentByFirstHeight.put(segment.firstHeight(), segment));
    return new BlockManifest(
        Collections.unmodifiableNavigableMap(segmentByFirstHeight),
        segmentByFirstHeight.values().stream()
            .filter(damagedSegments::contains)
            .collect(Collectors.toUnmodifiableSet()),
        firstHeight);
  }

  /** Returns the segments in ascending order. */
  public Stream<Segment> streamSegments() {
    return segmentByFirstHeight.values().stream();
  }

  public Optional<Segment> findSegment(long height) {
    return Optional.ofNullable(segmentByFirstHeight.floorEntry(height))
        .map(Map.Entry::getValue)
        .filter(segment -> segment.containsHeight(height));
  }

  public long getLastHeight() {
    return segmentByFirstHeight.isEmpty()
        ? 0
        : segmentByFirstHeight.lastEntry().getValue().lastHeight();
  }

  /** Returns whether blocks below the first height are missing, as after a snapshot. */
  public boolean isBackfillPending() {
    return segmentByFirstHeight.headMap(firstHeight).values().stream()
        .anyMatch(segment -> segment.state() == State.MISSING);
  }

  /** Lists the served segments that are damaged or missing, and a damaged one just below them. */
  public List<Segment> listSegmentsToRepair() {
    return streamSegments()
        .filter(
            segment ->
                segment.state() == State.MISSING
                    ? segment.lastHeight() >= firstHeight
                    : segment.lastHeight() + 1 >= firstHeight && damagedSegments.contains(segment))
        .toList();
  }

  /** Returns the lowest height that is not offline. */
  long getFirstRetainedHeight() {
    return streamSegments()
        .filter(segment -> segment.state() != State.OFFLINE)
        .findFirst()
        .map(Segment::firstHeight)
        .orElse(firstHeight);
  }

  boolean containsSegment(Segment segment) {
    return segment.equals(segmentByFirstHeight.get(segment.firstHeight()));
  }

  public boolean isIntact(Segment segment) {
    return segment.hasFile() && !damagedSegments.contains(segment);
  }

  BlockManifest withFirstHeight(long height) {
    return new BlockManifest(segmentByFirstHeight, damagedSegments, height);
  }

  BlockManifest withDamageAt(long height) {
    Set<Segment> damaged = new HashSet<>(damagedSegments);
    findSegment(height).filter(Segment::hasFile).ifPresent(damaged::add);
    return new BlockManifest(segmentByFirstHeight, Set.copyOf(damaged), firstHeight);
  }

  /** {@code segment} follows the last one, or replaces one or the upper part of one. */
  BlockManifest withSegment(Segment segment) {
    List<Segment> segments = new ArrayList<>(segmentByFirstHeight.values());
    Set<Segment> damaged = new HashSet<>(damagedSegments);
    findSegment(segment.firstHeight())
        .map(old -> new Segment(old.firstHeight(), segment.firstHeight() - 1, old.state(), 0))
        .ifPresent(segments::add);
    segments.add(segment);
    damaged.remove(segment);
    return create(segments, damaged, firstHeight);
  }

  /**
   * Returns the manifest of the blocks through {@code lastHeight}, given the files that exist. They
   * may overlap in any way: going down from the last height, each segment is a prefix of some file,
   * so no block has to be copied.
   */
  BlockManifest reconcile(List<Segment> files, long lastHeight) {
    List<Segment> lowerFiles = new ArrayList<>(files);
    lowerFiles.sort(Comparator.comparingLong(Segment::lastHeight));
    List<Segment> candidates = new ArrayList<>();
    List<Segment> segments = new ArrayList<>();
    long servedHeight = Math.min(firstHeight, lastHeight + 1);
    for (long next = lastHeight; next > 0; next = segments.getLast().firstHeight() - 1) {
      long height = next;
      while (!lowerFiles.isEmpty() && lowerFiles.getLast().lastHeight() >= height) {
        candidates.add(lowerFiles.removeLast());
      }
      candidates.removeIf(file -> file.firstHeight() > height);
      Segment segment;
      if (candidates.isEmpty()) {
        segment =
            describeGap(lowerFiles.isEmpty() ? 1 : lowerFiles.getLast().lastHeight() + 1, height);
        if (lowerFiles.isEmpty()) {
          servedHeight = Math.max(servedHeight, height + 1);
        }
      } else {
        Segment file = Collections.max(candidates, FILE_PREFERENCE);
        segment =
            file.lastHeight() == height
                ? file
                : new Segment(file.firstHeight(), height, file.state(), 0);
      }
      segments.add(segment);
    }
    return create(segments, damagedSegments, servedHeight);
  }

  /** Returns the last segment of a range without files. Recorded boundaries stay. */
  private Segment describeGap(long gapFirstHeight, long lastHeight) {
    Segment recorded = findSegment(lastHeight).orElse(null);
    State state = recorded == null ? null : recorded.state();
    boolean isBackfilled = state == State.MISSING && lastHeight < firstHeight;
    // Only the oldest files may be taken offline. Any other has been lost.
    boolean isOffline = state == State.OFFLINE || (gapFirstHeight == 1 && !isBackfilled);
    Map.Entry<Long, Segment> lower = segmentByFirstHeight.floorEntry(lastHeight);
    long boundary =
        recorded != null
            ? recorded.firstHeight()
            : lower == null ? 1 : lower.getValue().lastHeight() + 1;
    return new Segment(
        Math.max(gapFirstHeight, boundary),
        lastHeight,
        isOffline ? State.OFFLINE : State.MISSING,
        0);
  }
}
