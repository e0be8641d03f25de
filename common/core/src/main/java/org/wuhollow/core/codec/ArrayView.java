package org.wuhollow.core.codec;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A {@link ByteString}'s bytes as a range of an array, which spares a virtual call per byte. Only a
 * concatenation or a view of native memory is copied. The array must not be modified.
 */
public final class ArrayView extends ByteOutput {
  private static final byte[] EMPTY_ARRAY = new byte[0];

  private byte[] array = EMPTY_ARRAY;
  private int start;
  private int end;

  private ArrayView() {}

  public static ArrayView of(ByteString bytes) {
    ArrayView view = new ArrayView();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, view);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (view.getLength() != bytes.size()) {
      view.writeLazy(bytes.toByteArray(), 0, bytes.size());
    }
    return view;
  }

  public byte[] getArray() {
    return array;
  }

  public int getStart() {
    return start;
  }

  /** Returns the exclusive end of the range. */
  public int getEnd() {
    return end;
  }

  public int getLength() {
    return end - start;
  }

  /** Returns the array itself if the range covers it, and otherwise a copy of the range. */
  public byte[] toExactArray() {
    return getLength() == array.length ? array : Arrays.copyOfRange(array, start, end);
  }

  @Override
  public void writeLazy(byte[] value, int offset, int length) {
    array = value;
    start = offset;
    end = offset + length;
  }

  // The other writes offer no array that may be kept. Ignoring them leaves the range too short.

  @Override
  public void writeLazy(ByteBuffer value) {}

  @Override
  public void write(byte value) {}

  @Override
  public void write(byte[] value, int offset, int length) {}

  @Override
  public void write(ByteBuffer value) {}
}
