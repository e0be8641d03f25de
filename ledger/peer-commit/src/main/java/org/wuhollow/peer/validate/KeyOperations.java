package org.wuhollow.peer.validate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.OrganizationSetArray;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.ReadBounds;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ProbeBatch;

/**
 * The reads and changes of a {@link Slice}, at the indexes of their keys. They are copies, so that
 * stage 2 reads consecutive memory instead of the block.
 */
final class KeyOperations {
  private static final int IS_CHANGED = 1;
  private static final int IS_DELETED = 2;
  private static final int HAS_DELTAS = 4;
  private static final int HAS_NEW_GUARDS = 8;
  private static final int HAS_READ_BOUNDS = 16;
  private static final int IS_DEBIT = 32;
  private static final int DELTA_BYTES = 3 * Long.BYTES;

  /** The written values and the deltas. A key's read bounds directly precede its offset. */
  private final ByteWriter payloads = new ByteWriter();

  private byte[] flags = new byte[0];

  /** For a debit, the height of its reservation. */
  private long[] readVersions = new long[0];

  private int[] payloadOffsets = new int[0];
  private int[] payloadLengths = new int[0];
  private OrganizationSetArray newGuards = new OrganizationSetArray(0);

  void setOperation(int index, KeyView key) {
    if (index >= flags.length) {
      growArrays(2 * (index + 1));
    }
    OrganizationSet guards = key.getNewGuards();
    if (guards != null) {
      newGuards.set(index, guards);
    }
    ReadBounds bounds = key.getReadBounds();
    if (bounds != null) {
      payloads.writeLong(bounds.minimum()).writeLong(bounds.maximum());
    }
    flags[index] =
        (byte)
            ((key.isChanged() ? IS_CHANGED : 0)
                | (key.isDeleted() ? IS_DELETED : 0)
                | (key.hasDeltas() ? HAS_DELTAS : 0)
                | (bounds != null ? HAS_READ_BOUNDS : 0)
                | (guards != null ? HAS_NEW_GUARDS : 0));
    readVersions[index] = key.getReadVersion();
    payloadOffsets[index] = payloads.size();
    if (key.hasDeltas()) {
      for (Delta delta : key.getDeltas()) {
        payloads.writeLong(delta.amount()).writeLong(delta.minimum()).writeLong(delta.maximum());
      }
    } else {
      payloads.writeRaw(key.getValueBytes(), key.getValueOffset(), key.getValueLength());
    }
    payloadLengths[index] = payloads.size() - payloadOffsets[index];
  }

  /** Turns the write of a debit key into that of {@code tableId}. */
  void setDebit(int index, long tableId, long balanceHeight) {
    flags[index] |= IS_DEBIT;
    readVersions[index] = balanceHeight;
    payloadOffsets[index] = payloads.size();
    payloadLengths[index] = Long.BYTES;
    payloads.writeLong(tableId);
  }

  boolean isDebit(int index) {
    return (flags[index] & IS_DEBIT) != 0;
  }

  boolean conflictsWith(int index, ProbeBatch keys) {
    long currentVersion = keys.getVersion(index);
    if (isDebit(index)) {
      long tableId = ByteArrays.readLong(payloads.getArray(), payloadOffsets[index]);
      boolean followsOwnTable =
          tableId != Reservation.NO_TABLE
              && keys.isInteger(index)
              && keys.getInteger(index) == tableId;
      return !followsOwnTable
          && currentVersion != Versions.ABSENT
          && Versions.getHeight(currentVersion) > readVersions[index];
    }
    return readVersions[index] != KeyEntry.NOT_READ && readVersions[index] != currentVersion;
  }

  @Nullable ReadBounds findReadBounds(int index) {
    return (flags[index] & HAS_READ_BOUNDS) == 0
        ? null
        : new ReadBounds(
            ByteArrays.readLong(payloads.getArray(), payloadOffsets[index] - 2 * Long.BYTES),
            ByteArrays.readLong(payloads.getArray(), payloadOffsets[index] - Long.BYTES));
  }

  boolean isChanged(int index) {
    return (flags[index] & IS_CHANGED) != 0;
  }

  boolean isDeleted(int index) {
    return (flags[index] & IS_DELETED) != 0;
  }

  boolean hasDeltas(int index) {
    return (flags[index] & HAS_DELTAS) != 0;
  }

  boolean hasNewGuards(int index) {
    return (flags[index] & HAS_NEW_GUARDS) != 0;
  }

  OrganizationSet getNewGuards(int index) {
    return newGuards.get(index);
  }

  byte[] getValueBuffer() {
    return payloads.getArray();
  }

  int getValueOffset(int index) {
    return payloadOffsets[index];
  }

  int getValueLength(int index) {
    return payloadLengths[index];
  }

  int getDeltaCount(int index) {
    return payloadLengths[index] / DELTA_BYTES;
  }

  Delta getDelta(int index, int deltaIndex) {
    int offset = payloadOffsets[index] + DELTA_BYTES * deltaIndex;
    return new Delta(
        ByteArrays.readLong(payloads.getArray(), offset),
        ByteArrays.readLong(payloads.getArray(), offset + Long.BYTES),
        ByteArrays.readLong(payloads.getArray(), offset + 2 * Long.BYTES));
  }

  void clear() {
    payloads.clear();
  }

  private void growArrays(int capacity) {
    flags = Arrays.copyOf(flags, capacity);
    readVersions = Arrays.copyOf(readVersions, capacity);
    payloadOffsets = Arrays.copyOf(payloadOffsets, capacity);
    payloadLengths = Arrays.copyOf(payloadLengths, capacity);
    newGuards = newGuards.copyWithLength(capacity);
  }
}
