package org.wuhollow.consensus.bft.message;

import java.util.List;

/** The orderers of one epoch, in ascending order of ID, as seen by {@code selfId}. */
public record Membership(List<Integer> ordererIds, int quorumSize, int selfId) {
  public static final long FIRST_VIEW = 1;

  public int getMaxFaultyCount() {
    return (ordererIds.size() - 1) / 3;
  }

  public int getLeaderId(long view) {
    return ordererIds.get(Math.floorMod(view - FIRST_VIEW, ordererIds.size()));
  }

  public List<Integer> listOtherIds() {
    return ordererIds.stream().filter(id -> id != selfId).toList();
  }
}
