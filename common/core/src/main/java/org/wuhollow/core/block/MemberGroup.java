package org.wuhollow.core.block;

import java.util.List;
import java.util.function.Predicate;

/**
 * Members that hold one orderer's markers. Any {@code readCount} of them include a correct one of
 * any {@code writeCount}. A member counts in a write with any of its listed peers, so that one
 * stopped peer delays no vote, and therefore in a read only with all of them.
 */
public record MemberGroup(List<List<Integer>> peerIdsByMember, int writeCount, int readCount) {
  /** No vote waits for it, so it confirms no disk. */
  public static final MemberGroup NONE = new MemberGroup(List.of(), 0, 1);

  public List<Integer> listPeerIds() {
    return peerIdsByMember.stream().flatMap(List::stream).toList();
  }

  public boolean hasWriteQuorum(Predicate<Integer> containsPeerId) {
    return peerIdsByMember.stream().filter(ids -> ids.stream().anyMatch(containsPeerId)).count()
        >= writeCount;
  }

  public boolean hasReadQuorum(Predicate<Integer> containsPeerId) {
    return peerIdsByMember.stream().filter(ids -> ids.stream().allMatch(containsPeerId)).count()
        >= readCount;
  }
}
