package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set whose members each have a height, and are dropped by it. */
public final class ExpiringSet {
  private final Map<ByteString, Long> heightByMember = new HashMap<>();
  private final NavigableMap<Long, List<ByteString>> membersByHeight = new TreeMap<>();

  /** Returns the height of the last {@link #put} of {@code member}, or -1. */
  long getHeight(ByteString member) {
    return heightByMember.getOrDefault(member, -1L);
  }

  public void put(ByteString member, long height) {
    heightByMember.put(member, height);
    membersByHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(member);
  }

  void removeThrough(long maxHeight) {
    Map<Long, List<ByteString>> expired = membersByHeight.headMap(maxHeight, true);
    expired.forEach(
        (height, members) -> members.forEach(member -> heightByMember.remove(member, height)));
    expired.clear();
  }
}
