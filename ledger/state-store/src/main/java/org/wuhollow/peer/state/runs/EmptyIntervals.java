package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ChangeBatch;

/**
 * Key intervals that hold no present key in one version of the state, so that a scan can seek past
 * their deleted keys. Scans add them, and the next version inherits those that are known by then.
 * Thread-safe.
 *
 * <p>The intervals are disjoint. They form an immutable treap, whose nodes the versions share.
 */
final class EmptyIntervals {
  private static final int NODE_OVERHEAD_BYTES = 104;

  /** From {@code startKey} up to but excluding {@code endKey}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Interval(byte[] startKey, byte[] endKey) {}

  private record Node(
      Interval interval, int priority, @Nullable Node left, @Nullable Node right, long treeBytes) {
    Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
      return createNode(interval, priority, newLeft, newRight);
    }
  }

  private final long capacityBytes;
  private final AtomicReference<@Nullable Node> root;

  EmptyIntervals(long capacityBytes) {
    this(capacityBytes, null);
  }

  private EmptyIntervals(long capacityBytes, @Nullable Node root) {
    this.capacityBytes = capacityBytes;
    this.root = new AtomicReference<>(root);
  }

  long getSizeBytes() {
    return getTreeBytes(root.get());
  }

  /** Returns the interval that contains the key, or else the next one. */
  @Nullable Interval findCeiling(byte[] key, int length) {
    return findCeiling(root.get(), key, 0, length);
  }

  /** Adds an interval, and merges it with those that it overlaps. */
  void addInterval(byte[] startKey, byte[] endKey) {
    root.updateAndGet(
        tree -> {
          Interval first = findContaining(tree, startKey, 0, startKey.length);
          Interval last = findContaining(tree, endKey, 0, endKey.length);
          byte[] mergedStartKey = first == null ? startKey : first.startKey();
          byte[] mergedEndKey = last == null ? endKey : last.endKey();
          return replaceRange(
              tree, mergedStartKey, mergedEndKey, createLeaf(mergedStartKey, mergedEndKey));
        });
  }

  /** Returns the intervals of the version that {@code changes} create. */
  EmptyIntervals createSuccessor(ChangeBatch changes) {
    Node tree = root.get();
    for (int i = 0; tree != null && i < changes.size(); i++) {
      byte[] buffer = changes.getKeyBuffer();
      int offset = changes.getKeyOffset(i);
      int length = changes.getKeyLength(i);
      Interval interval =
          changes.isDeleted(i) ? null : findContaining(tree, buffer, offset, length);
      if (interval != null) {
        byte[] key = Arrays.copyOfRange(buffer, offset, offset + length);
        Node remainder =
            join(
                createLeaf(interval.startKey(), key),
                createLeaf(Arrays.copyOf(key, length + 1), interval.endKey()));
        tree = replaceRange(tree, interval.startKey(), interval.endKey(), remainder);
      }
    }
    return new EmptyIntervals(capacityBytes, tree);
  }

  /**
   * Replaces the intervals that start in a range. Beyond the capacity it drops all others too,
   * since most may be obsolete after a merge into the base, and scans add the needed ones again.
   */
  private @Nullable Node replaceRange(
      @Nullable Node tree, byte[] startKey, byte[] endKey, @Nullable Node replacement) {
    Node result = join(join(selectBelow(tree, startKey), replacement), selectFrom(tree, endKey));
    return getTreeBytes(result) <= capacityBytes ? result : replacement;
  }

  private static @Nullable Interval findContaining(
      @Nullable Node tree, byte[] buffer, int offset, int length) {
    Interval interval = findCeiling(tree, buffer, offset, length);
    return interval != null && !isBelow(buffer, offset, length, interval.startKey())
        ? interval
        : null;
  }

  private static @Nullable Interval findCeiling(
      @Nullable Node tree, byte[] buffer, int offset, int length) {
    Interval ceiling = null;
    for (Node node = tree; node != null; ) {
      if (isBelow(buffer, offset, length, node.interval().endKey())) {
        ceiling = node.interval();
        node = node.left();
      } else {
        node = node.right();
      }
    }
    return ceiling;
  }

  private static @Nullable Node selectBelow(@Nullable Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    return startsBelow(node, key)
        ? node.withChildren(node.left(), selectBelow(node.right(), key))
        : selectBelow(node.left(), key);
  }

  private static @Nullable Node selectFrom(@Nullable Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    return startsBelow(node, key)
        ? selectFrom(node.right(), key)
        : node.withChildren(selectFrom(node.left(), key), node.right());
  }

  /** All intervals of {@code lower} precede those of {@code upper}. */
  private static @Nullable Node join(@Nullable Node lower, @Nullable Node upper) {
    if (lower == null || upper == null) {
      return lower == null ? upper : lower;
    }
    return lower.priority() > upper.priority()
        ? lower.withChildren(lower.left(), join(lower.right(), upper))
        : upper.withChildren(join(lower, upper.left()), upper.right());
  }

  /** Returns null unless {@code startKey} is below {@code endKey}. */
  private static @Nullable Node createLeaf(byte[] startKey, byte[] endKey) {
    return isBelow(startKey, 0, startKey.length, endKey)
        ? createNode(
            new Interval(startKey, endKey), ThreadLocalRandom.current().nextInt(), null, null)
        : null;
  }

  private static Node createNode(
      Interval interval, int priority, @Nullable Node left, @Nullable Node right) {
    long nodeBytes =
        (long) NODE_OVERHEAD_BYTES + interval.startKey().length + interval.endKey().length;
    return new Node(
        interval, priority, left, right, nodeBytes + getTreeBytes(left) + getTreeBytes(right));
  }

  private static long getTreeBytes(@Nullable Node node) {
    return node == null ? 0 : node.treeBytes();
  }

  private static boolean startsBelow(Node node, byte[] key) {
    return Arrays.compareUnsigned(node.interval().startKey(), key) < 0;
  }

  private static boolean isBelow(byte[] buffer, int offset, int length, byte[] key) {
    return ByteArrays.compare(buffer, offset, length, key, 0, key.length) < 0;
  }
}
