package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;

/** A set whose members each have a height, and are dropped by it. */
final class ExpiringSet {
  private final Map<ByteString, Long> heightByMember = new HashMap<>();
  private final NavigableMap<Long, List<ByteString>> membersByHeight = new TreeMap<>();

  /** Returns the height of the last {@link #put} of {@code member}, or -1. */
  long getHeight(ByteString member) {
    return heightByMember.getOrDefault(member, -1L);
  }

  void put(ByteString member, long height) {
    heightByMember.put(member, height);
    membersByHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(member);
  }

  void removeThrough(long maxHeight) {
    Map<Long, List<ByteString>> expired = membersByHeight.headMap(maxHeight, true);
    expired.forEach(
        (height, members) -> members.forEach(member -> heightByMember.remove(member, height)));
    expired.clear();
  }

  void saveTo(DataOutputStream output) throws IOException {
    RecordStream.writeEntries(
        output,
        heightByMember,
        (member, height) -> new FieldWriter().writeBytes(member).writeUvarint(height));
  }

  void loadFrom(DataInputStream input) throws IOException {
    RecordStream.readEntries(
        input, entry -> put(ByteString.copyFrom(entry.readBytes()), entry.readUvarint()));
  }
}
