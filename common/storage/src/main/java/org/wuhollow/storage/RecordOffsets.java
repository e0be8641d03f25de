package org.wuhollow.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The record boundaries of one segment. Thread-safe. */
final class RecordOffsets {
  /** Element i is the offset of record i; element {@code count} is the end of the last record. */
  private long[] offsets = {SegmentFormat.FILE_HEADER_BYTES};

  private int count;

  synchronized void addRecord(int payloadBytes) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 4);
    }
    offsets[count + 1] = offsets[count] + SegmentFormat.RECORD_HEADER_BYTES + payloadBytes;
    count++;
  }

  /** Adds records up to {@code newCount}, whose boundaries below {@code endOffset} are unknown. */
  synchronized void addDamagedRecords(int newCount, long endOffset) {
    while (count < newCount) {
      addRecord(0);
      offsets[count] = endOffset;
    }
  }

  synchronized int getCount() {
    return count;
  }

  synchronized long getOffset(int recordNumber) {
    return offsets[recordNumber];
  }

  synchronized long getEndOffset() {
    return offsets[count];
  }

  synchronized void truncate(int newCount) {
    count = Math.min(count, newCount);
  }

  synchronized ByteBuffer encodeEntries(int fromRecordNumber, int toRecordNumber) {
    ByteBuffer entries = ByteBuffer.allocate((toRecordNumber - fromRecordNumber) * Long.BYTES);
    entries.asLongBuffer().put(offsets, fromRecordNumber, toRecordNumber - fromRecordNumber);
    return entries;
  }
}
