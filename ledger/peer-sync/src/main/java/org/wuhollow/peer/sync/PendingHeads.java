package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.wuhollow.protocol.SignedHeader;

/** The unverified heads that nodes have shown, and that await their comparison. Thread-safe. */
final class PendingHeads {
  /** Per node, so that no node can evict another's heads. */
  private static final int MAX_BYTES_PER_NODE = 256 << 10;

  private static final Comparator<Head> BY_HEIGHT =
      Comparator.comparingLong(Head::height)
          .thenComparing(
              head -> head.signed().getHeader(), ByteString.unsignedLexicographicalComparator());

  /** {@code timeMs} is the block's, and {@code shownTimeMs} is on this peer's monotonic clock. */
  record Head(int nodeId, long height, long timeMs, long shownTimeMs, SignedHeader signed) {}

  private final Map<Integer, NavigableSet<Head>> headsByNodeId = new HashMap<>();

  synchronized void addHead(Head head) {
    NavigableSet<Head> heads =
        headsByNodeId.computeIfAbsent(head.nodeId(), _ -> new TreeSet<>(BY_HEIGHT));
    // The later copy of a header can have more signatures.
    heads.remove(head);
    heads.add(head);
    long sizeBytes = heads.stream().mapToLong(other -> other.signed().getSerializedSize()).sum();
    while (sizeBytes > MAX_BYTES_PER_NODE) {
      Head evicted = selectHeadToEvict(heads);
      heads.remove(evicted);
      sizeBytes -= evicted.signed().getSerializedSize();
    }
  }

  /**
   * A higher head of the same chain shows a fork too. A second chain starts after an outage, so the
   * head that is closest in time to the next one is the least likely to be the last of its chain.
   */
  private static Head selectHeadToEvict(NavigableSet<Head> heads) {
    Head previous = heads.first();
    Head selected = previous;
    long minIntervalMs = Long.MAX_VALUE;
    for (Head next : heads.tailSet(previous, false)) {
      long intervalMs = Math.abs(next.timeMs() - previous.timeMs());
      if (intervalMs < minIntervalMs) {
        minIntervalMs = intervalMs;
        selected = previous;
      }
      previous = next;
    }
    return selected;
  }

  synchronized void removeHead(Head head) {
    headsByNodeId.computeIfPresent(
        head.nodeId(), (_, heads) -> heads.remove(head) && heads.isEmpty() ? null : heads);
  }

  synchronized void removeHeadsShownBefore(long timeMs) {
    headsByNodeId.values().forEach(heads -> heads.removeIf(head -> head.shownTimeMs() < timeMs));
    headsByNodeId.values().removeIf(NavigableSet::isEmpty);
  }

  /** Returns the heads up to {@code maxHeight}. */
  synchronized List<Head> listHeadsUpTo(long maxHeight) {
    return headsByNodeId.values().stream()
        .flatMap(heads -> heads.stream().takeWhile(head -> head.height() <= maxHeight))
        .toList();
  }

  synchronized List<Head> listHeads() {
    return headsByNodeId.values().stream().flatMap(NavigableSet::stream).sorted(BY_HEIGHT).toList();
  }

  /**
   * Removes and returns the heads up to {@code height}, in ascending order. Also returns, but
   * retains, those of the next height, which name the hash of block {@code height}.
   */
  synchronized List<Head> takeComparableHeads(long height) {
    List<Head> comparableHeads = new ArrayList<>();
    for (NavigableSet<Head> heads : headsByNodeId.values()) {
      heads.stream().takeWhile(head -> head.height() <= height + 1).forEach(comparableHeads::add);
      while (!heads.isEmpty() && heads.first().height() <= height) {
        heads.removeFirst();
      }
    }
    headsByNodeId.values().removeIf(NavigableSet::isEmpty);
    comparableHeads.sort(BY_HEIGHT);
    return comparableHeads;
  }
}
