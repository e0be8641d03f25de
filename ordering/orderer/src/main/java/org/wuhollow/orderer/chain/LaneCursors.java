package org.wuhollow.orderer.chain;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/** The last ordered position of each lane in one epoch. Immutable. */
public final class LaneCursors {
  private final long epoch;
  private final Map<Integer, BatchId> cursorsByLane;

  private LaneCursors(long epoch, Map<Integer, BatchId> cursorsByLane) {
    this.epoch = epoch;
    this.cursorsByLane = cursorsByLane;
  }

  public static LaneCursors createEmpty(long epoch) {
    return new LaneCursors(epoch, new TreeMap<>());
  }

  static LaneCursors decode(long epoch, ByteReader reader) {
    Map<Integer, BatchId> cursors = new TreeMap<>();
    reader
        .readList(
            item -> new BatchId(epoch, item.readInt(), item.readUvarint(), item.readUvarint()))
        .forEach(cursor -> cursors.put(cursor.laneId(), cursor));
    return new LaneCursors(epoch, cursors);
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        List.copyOf(cursorsByLane.values()),
        (cursor, output) ->
            output
                .writeUvarint(cursor.laneId())
                .writeUvarint(cursor.incarnation())
                .writeUvarint(cursor.sequence()));
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns incarnation 0 and sequence 0 for a lane of which nothing is ordered. */
  public BatchId getCursor(int laneId) {
    BatchId cursor = cursorsByLane.get(laneId);
    return cursor != null ? cursor : new BatchId(epoch, laneId, 0, 0);
  }

  /** Returns whether {@code id} has been ordered or never can be. */
  public boolean hasPassed(BatchId id) {
    return id.compareTo(getCursor(id.laneId())) <= 0;
  }

  /** Returns whether {@code id} continues its lane, or starts a higher incarnation of it. */
  public boolean isNext(BatchId id) {
    return id.follows(getCursor(id.laneId()));
  }

  public LaneCursors advanceTo(BatchId id) {
    Map<Integer, BatchId> cursors = new TreeMap<>(cursorsByLane);
    cursors.put(id.laneId(), id);
    return new LaneCursors(epoch, cursors);
  }
}
