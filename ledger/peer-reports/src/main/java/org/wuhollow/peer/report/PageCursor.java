package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.ByteBuffer;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.protocol.ReportCall;

/**
 * Where a report continues. It holds nothing that is local to a peer.
 *
 * @param timeMs the time of the first page, so that all pages agree on what has expired
 * @param number a version, an offset, or the index of a range
 */
record PageCursor(long height, long timeMs, long number, String term, ByteString key) {
  /**
   * Release 0.3.0 has version 1 and other terms, so each release refuses the cursors of the other.
   */
  private static final int FORMAT_VERSION = 2;

  static PageCursor ofFirstPage(long height, long timeMs) {
    return new PageCursor(height, timeMs, 0, "", ByteString.EMPTY);
  }

  /** Accepts a cursor that is bound to {@code codeBinding}, or to no code. */
  static PageCursor decode(ByteString bytes, ReportCall call, ByteString codeBinding) {
    try {
      ByteReader reader = new ByteReader(bytes);
      reader.readInt("cursor version", FORMAT_VERSION, FORMAT_VERSION);
      var cursor =
          new PageCursor(
              reader.readUvarint(),
              reader.readUvarint(),
              reader.readUvarint(),
              reader.readBytes().toStringUtf8(),
              reader.readBytes());
      if (cursor.encode(call, ByteString.EMPTY).equals(bytes)
          || cursor.encode(call, codeBinding).equals(bytes)) {
        return cursor;
      }
    } catch (MalformedDataException e) {
      // The message below covers this cause too.
    }
    throw createRefusal();
  }

  static StatusRuntimeException createRefusal() {
    return Status.INVALID_ARGUMENT
        .withDescription(
            "cursor is damaged, or is of another report or other arguments, or of a peer of another release, or from before an upgrade of the contract")
        .asRuntimeException();
  }

  PageCursor withNumber(long nextNumber) {
    return new PageCursor(height, timeMs, nextNumber, "", ByteString.EMPTY);
  }

  PageCursor withPosition(long nextNumber, String nextTerm, ByteString nextKey) {
    return new PageCursor(height, timeMs, nextNumber, nextTerm, nextKey);
  }

  /** The checksum also covers {@code call} and {@code codeBinding}. */
  ByteString encode(ReportCall call, ByteString codeBinding) {
    ByteWriter writer =
        new ByteWriter()
            .writeUvarint(FORMAT_VERSION)
            .writeUvarint(height)
            .writeUvarint(timeMs)
            .writeUvarint(number)
            .writeBytes(term.getBytes(UTF_8))
            .writeBytes(key);
    int checksum =
        Checksums.computeCrc32c(
            writer.asByteBuffer(),
            ByteBuffer.wrap(call.toByteString().concat(codeBinding).toByteArray()));
    return writer.writeUvarint(Integer.toUnsignedLong(checksum)).toByteString();
  }
}
