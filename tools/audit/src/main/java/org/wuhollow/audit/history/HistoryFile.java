package org.wuhollow.audit.history;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryHeader;

/** Reads the messages of a history file. A truncated last message is the end of the file. */
final class HistoryFile implements AutoCloseable {
  private static final byte[] MAGIC_AND_VERSION = {'W', 'H', 'H', 'I', 0, 0, 0, 1};
  private static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int MAX_LENGTH_BYTES = 4;

  private final Path path;
  private final InputStream input;

  HistoryFile(Path path) throws IOException {
    if (!Files.isRegularFile(path)) {
      throw new IOException(
          path + " is not a regular file; name a file that bench --history wrote");
    }
    this.path = path;
    this.input = new BufferedInputStream(Files.newInputStream(path), 1 << 16);
  }

  HistoryHeader readHeader() throws IOException {
    boolean hasMagic = Arrays.equals(input.readNBytes(MAGIC_AND_VERSION.length), MAGIC_AND_VERSION);
    byte[] message = hasMagic ? readMessage() : null;
    if (message == null) {
      throw new IOException(
          path + " is not a history of format version 1; bench --history writes one");
    }
    try {
      return HistoryHeader.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw createDamageError(e.getMessage());
    }
  }

  /** Any thread may call this. */
  HistoryEvent parseEvent(byte[] message) throws IOException {
    try {
      return HistoryEvent.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      throw createDamageError(e.getMessage());
    }
  }

  IOException createDamageError(@Nullable String detail) {
    return new IOException("history " + path + " is damaged: " + detail);
  }

  /** Returns null at the end of the file. */
  byte @Nullable [] readMessage() throws IOException {
    int length = 0;
    for (int i = 0; i < MAX_LENGTH_BYTES; i++) {
      int next = input.read();
      if (next < 0) {
        return null;
      }
      length |= (next & 0x7f) << (7 * i);
      if (next < 0x80 && length <= MAX_MESSAGE_BYTES) {
        byte[] bytes = input.readNBytes(length);
        return bytes.length < length ? null : bytes;
      }
    }
    throw createDamageError("a message is longer than " + MAX_MESSAGE_BYTES + " bytes");
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
