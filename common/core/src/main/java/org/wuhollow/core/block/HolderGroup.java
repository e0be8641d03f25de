package org.wuhollow.core.block;

import java.util.List;
import java.util.function.Predicate;

/**
 * Peers that hold one orderer's markers. Any {@code readCount} of them include a correct one of any
 * {@code writeCount}.
 */
public record HolderGroup(List<Integer> peerIds, int writeCount, int readCount) {
  /** Records no marker, and needs no answer. */
  public static final HolderGroup EMPTY = new HolderGroup(List.of(), 1, 0);

  /** Neither a vote nor a start waits for it. */
  public static final HolderGroup UNUSED = new HolderGroup(List.of(), 0, 0);

  /** A read tolerates {@code absentCount} peers without an answer, and {@code liarCount} liars. */
  public static HolderGroup create(List<Integer> peerIds, int absentCount, int liarCount) {
    int writeCount = absentCount + liarCount + 1;
    return writeCount > peerIds.size()
        ? EMPTY
        : new HolderGroup(peerIds, writeCount, peerIds.size() - absentCount);
  }

  /** Exchanges the counts if a write then needs fewer peers. The quorums intersect as before. */
  public HolderGroup minimizeWriteCount() {
    return peerIds.isEmpty() || writeCount <= readCount
        ? this
        : new HolderGroup(peerIds, /* writeCount= */ readCount, /* readCount= */ writeCount);
  }

  public boolean hasWriteQuorum(Predicate<Integer> containsPeerId) {
    return peerIds.stream().filter(containsPeerId).count() >= writeCount;
  }

  public boolean hasReadQuorum(Predicate<Integer> containsPeerId) {
    return peerIds.stream().filter(containsPeerId).count() >= readCount;
  }
}
