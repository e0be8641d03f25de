package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.OrganizationSetArray;
import org.wuhollow.core.transaction.Versions;

/**
 * State keys in one buffer, each with the metadata that validation needs, in parallel arrays. It
 * allocates only to grow, so reuse it with {@link #clear}. Not thread-safe.
 */
public abstract sealed class KeyBatch permits ProbeBatch, ChangeBatch {
  static final int INITIAL_CAPACITY = 16;

  /** Lets a store read whole words at the end of the last key. */
  private static final int PADDING_BYTES = 2 * Long.BYTES;

  private byte[] keyBuffer = new byte[32 * INITIAL_CAPACITY];

  /** Key {@code i} spans from element {@code i} to element {@code i + 1}. */
  private int[] keyOffsets = new int[INITIAL_CAPACITY + 1];

  private long[] versions = new long[INITIAL_CAPACITY];
  private long[] integers = new long[INITIAL_CAPACITY];
  private int[] valueLengths = new int[INITIAL_CAPACITY];
  private OrganizationSetArray guardSets = new OrganizationSetArray(INITIAL_CAPACITY);
  private int size;

  public final int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Returns the buffer of all keys, which is valid until the next key is added. */
  public final byte[] getKeyBuffer() {
    return keyBuffer;
  }

  public final int getKeyOffset(int index) {
    return keyOffsets[index];
  }

  public final int getKeyLength(int index) {
    return keyOffsets[index + 1] - keyOffsets[index];
  }

  public final ByteString copyKey(int index) {
    return ByteString.copyFrom(keyBuffer, getKeyOffset(index), getKeyLength(index));
  }

  /** Returns {@link Versions#ABSENT} for an absent or deleted key. */
  public final long getVersion(int index) {
    return versions[index];
  }

  public final OrganizationSet getGuards(int index) {
    return guardSets.get(index);
  }

  /** Returns 0 for an absent or deleted key. */
  public final int getValueLength(int index) {
    return valueLengths[index];
  }

  public final boolean isInteger(int index) {
    return valueLengths[index] == Long.BYTES;
  }

  /** Returns the value of a key for which {@link #isInteger} holds. */
  public final long getInteger(int index) {
    return integers[index];
  }

  final int appendKey(int contractId, byte[] source, int offset, int length) {
    if (size == versions.length) {
      growArrays(2 * size);
    }
    int start = keyOffsets[size];
    int end = start + 1 + length;
    if (end + PADDING_BYTES > keyBuffer.length) {
      keyBuffer = Arrays.copyOf(keyBuffer, 2 * (end + PADDING_BYTES));
    }
    keyBuffer[start] = (byte) contractId;
    System.arraycopy(source, offset, keyBuffer, start + 1, length);
    keyOffsets[size + 1] = end;
    return size++;
  }

  final void setMetadata(
      int index, long version, OrganizationSet guards, int valueLength, long integer) {
    versions[index] = version;
    guardSets.set(index, guards);
    valueLengths[index] = valueLength;
    integers[index] = integer;
  }

  void growArrays(int capacity) {
    keyOffsets = Arrays.copyOf(keyOffsets, capacity + 1);
    versions = Arrays.copyOf(versions, capacity);
    integers = Arrays.copyOf(integers, capacity);
    valueLengths = Arrays.copyOf(valueLengths, capacity);
    guardSets = guardSets.copyWithLength(capacity);
  }
}
