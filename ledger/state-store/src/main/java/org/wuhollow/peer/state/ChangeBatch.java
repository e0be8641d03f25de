package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.Versions;

/**
 * Changes in the order in which they apply. A key may occur repeatedly, and its last change wins.
 * Keys are whole state keys and are copied, as are values.
 */
public final class ChangeBatch extends KeyBatch {

  private static final int MAX_SPARE_VALUE_BYTES = 1 << 20;

  private ByteWriter values = new ByteWriter();
  private int[] valueOffsets = new int[INITIAL_CAPACITY];

  public static ChangeBatch copyOf(List<StateChange> changes) {
    ChangeBatch batch = new ChangeBatch();
    for (StateChange change : changes) {
      batch.addChange(change);
    }
    return batch;
  }

  /** Appends the deletion of a key and returns its index. A setter turns it into a write. */
  public int addKey(byte[] stateKey, int offset, int length) {
    int index = appendKey(stateKey[offset], stateKey, offset + 1, length - 1);
    setDeleted(index);
    return index;
  }

  /** Calls {@link #addKey(byte[], int, int)} with a key of {@code source}. */
  public int addKey(KeyBatch source, int sourceIndex) {
    return addKey(
        source.getKeyBuffer(), source.getKeyOffset(sourceIndex), source.getKeyLength(sourceIndex));
  }

  public void addChange(StateChange change) {
    byte[] key = change.key().getBytes();
    int index = addKey(key, 0, key.length);
    StateEntry entry = change.entry();
    if (entry != null) {
      ArrayView value = ArrayView.of(entry.value());
      setValue(
          index,
          entry.version(),
          entry.storedGuards(),
          value.getArray(),
          value.getStart(),
          entry.value().size());
    }
  }

  public void setValue(
      int index, long version, OrganizationSet guards, byte[] buffer, int offset, int length) {
    long integer = length == Long.BYTES ? ByteArrays.readLong(buffer, offset) : 0;
    setMetadata(index, version, guards, length, integer);
    valueOffsets[index] = values.size();
    values.writeRaw(buffer, offset, length);
  }

  public void setInteger(int index, long version, OrganizationSet guards, long value) {
    setMetadata(index, version, guards, Long.BYTES, value);
  }

  public void setDeleted(int index) {
    setMetadata(index, Versions.ABSENT, OrganizationSet.EMPTY, 0, 0);
  }

  public boolean isDeleted(int index) {
    return getVersion(index) == Versions.ABSENT;
  }

  /** Returns the buffer of all values, which is valid until the next one is set. */
  public byte[] getValueBuffer() {
    return values.getArray();
  }

  /** Applies only to a change that is neither a deletion nor an integer. */
  public int getValueOffset(int index) {
    return valueOffsets[index];
  }

  /** Copies the changes into objects. */
  public List<StateChange> toList() {
    List<StateChange> changes = new ArrayList<>(size());
    for (int i = 0; i < size(); i++) {
      changes.add(new StateChange(new StateKey(copyKey(i)), isDeleted(i) ? null : copyEntry(i)));
    }
    return changes;
  }

  @Override
  public void clear() {
    if (values.getArray().length > 4L * values.size() + MAX_SPARE_VALUE_BYTES) {
      values = new ByteWriter();
    }
    values.clear();
    super.clear();
  }

  @Override
  void growArrays(int capacity) {
    super.growArrays(capacity);
    valueOffsets = Arrays.copyOf(valueOffsets, capacity);
  }

  private StateEntry copyEntry(int index) {
    ByteString value =
        isInteger(index)
            ? IntegerValues.encode(getInteger(index))
            : ByteString.copyFrom(getValueBuffer(), valueOffsets[index], getValueLength(index));
    return new StateEntry(getVersion(index), getGuards(index), value);
  }
}
