package org.wuhollow.peer.state.runs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.ValueCodec;
import org.wuhollow.storage.FileHandle;

/** Appends checksummed sections to a table's key file or value file. */
final class SectionWriter implements Closeable {
  /** Called after each write, to make it durable or to limit the rate. */
  @FunctionalInterface
  interface WriteListener {
    void onWritten(FileHandle file, int byteCount) throws IOException;
  }

  private static final int WRITE_BYTES = 1 << 20;

  private final FileHandle file;
  private final long tableNumber;
  private final WriteListener listener;
  private byte[] buffer = new byte[4096];
  private int bufferSize;
  private int writtenBytes;

  /** Where the open section starts in {@code buffer}; equals {@code bufferSize} if none is open. */
  private int sectionStart;

  SectionWriter(FileHandle file, long tableNumber, int magic, WriteListener listener) {
    this.file = file;
    this.tableNumber = tableNumber;
    this.listener = listener;
    appendWord(magic, TableFormat.FILE_HEADER_BYTES);
    sealSection();
  }

  int getSizeBytes() {
    return writtenBytes + bufferSize;
  }

  /** Returns the open section's length with its header, or 0. */
  int getSectionBytes() {
    return bufferSize - sectionStart;
  }

  /** Appends the upper {@code length} bytes of {@code word}. */
  void appendWord(long word, int length) {
    reserve(Long.BYTES);
    ByteArrays.writeLong(buffer, bufferSize, word);
    bufferSize += length;
  }

  void appendBytes(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, buffer, bufferSize, length);
    bufferSize += length;
  }

  void appendValue(ValueCodec codec, byte[] value, int offset, int length) {
    reserve(length + ValueCodec.PADDING_BYTES);
    bufferSize = codec.encodeValue(value, offset, length, buffer, bufferSize);
  }

  void setSectionByte(int index, int value) {
    buffer[sectionStart + index] = (byte) value;
  }

  /** Overwrites the open section's first four bytes with its checksum. */
  void finishSection() throws IOException {
    sealSection();
    if (bufferSize >= WRITE_BYTES) {
      writeBuffer();
    }
  }

  void sync() throws IOException {
    file.sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void sealSection() {
    int checksum =
        TableFormat.computeChecksum(
            tableNumber, writtenBytes + sectionStart, buffer, sectionStart, getSectionBytes());
    ByteArrays.writeInt(buffer, sectionStart, checksum);
    sectionStart = bufferSize;
  }

  /** No section may be open. */
  void writeBuffer() throws IOException {
    int byteCount = bufferSize;
    file.write(writtenBytes, ByteBuffer.wrap(buffer, 0, byteCount));
    writtenBytes += byteCount;
    bufferSize = 0;
    sectionStart = 0;
    listener.onWritten(file, byteCount);
  }

  private void reserve(int length) {
    if (length > buffer.length - bufferSize) {
      buffer = Arrays.copyOf(buffer, (bufferSize + length) / 2 * 3);
    }
  }
}
