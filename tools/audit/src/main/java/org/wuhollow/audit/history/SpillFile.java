package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records grouped by partition in a temporary file, which has no name once it is open. The heap
 * holds only an index of chunks. Thread-safe. Methods throw {@link UncheckedIOException}.
 */
final class SpillFile implements AutoCloseable {
  private static final int MAX_BUFFERED_BYTES = 4 << 20;
  private static final int ENCODER_BUFFER_BYTES = 256;

  /** A value that can be stored. */
  interface Encodable {
    void writeTo(CodedOutputStream output) throws IOException;
  }

  /** Reads exactly one record. */
  interface RecordReader {
    void readRecord(CodedInputStream input) throws IOException;
  }

  private record Chunk(long offset, int length) {}

  private record Buffer(ByteArrayOutputStream bytes, CodedOutputStream encoder) {}

  /** Buffers the records of one thread. They are readable after {@link #flush}. */
  final class Writer {
    private final Map<Long, Buffer> buffers = new HashMap<>();
    private int bufferedBytes;

    void appendRecord(long partition, Encodable value) {
      Buffer buffer = buffers.computeIfAbsent(partition, _ -> createBuffer());
      int startOffset = buffer.encoder.getTotalBytesWritten();
      try {
        value.writeTo(buffer.encoder);
      } catch (IOException e) {
        throw describeFailure(e);
      }
      bufferedBytes += buffer.encoder.getTotalBytesWritten() - startOffset;
      if (bufferedBytes > MAX_BUFFERED_BYTES) {
        flush();
      }
    }

    void flush() {
      buffers.forEach(SpillFile.this::appendChunk);
      buffers.clear();
      bufferedBytes = 0;
    }

    private Buffer createBuffer() {
      bufferedBytes += ENCODER_BUFFER_BYTES;
      var bytes = new ByteArrayOutputStream();
      return new Buffer(bytes, CodedOutputStream.newInstance(bytes, ENCODER_BUFFER_BYTES));
    }
  }

  private final FileChannel channel;
  private final AtomicLong size = new AtomicLong();
  private final Map<Long, List<Chunk>> chunksByPartition = new ConcurrentSkipListMap<>();

  SpillFile() {
    try {
      channel =
          FileChannel.open(
              Files.createTempFile("wuhollow-audit", ".tmp"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  Writer createWriter() {
    return new Writer();
  }

  /** Returns the partitions that have records, in ascending order. */
  List<Long> listPartitions() {
    return List.copyOf(chunksByPartition.keySet());
  }

  /** Reads the records of a partition in no particular order, and removes them. */
  void takeRecords(long partition, RecordReader reader) {
    try {
      for (Chunk chunk :
          Objects.requireNonNullElse(chunksByPartition.remove(partition), List.<Chunk>of())) {
        ByteBuffer bytes = ByteBuffer.allocate(chunk.length);
        while (bytes.hasRemaining()) {
          if (channel.read(bytes, chunk.offset + bytes.position()) < 0) {
            throw new IOException("the file ends inside the chunk at offset " + chunk.offset);
          }
        }
        for (var input = CodedInputStream.newInstance(bytes.array()); !input.isAtEnd(); ) {
          reader.readRecord(input);
        }
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private void appendChunk(long partition, Buffer buffer) {
    try {
      buffer.encoder.flush();
      ByteBuffer bytes = ByteBuffer.wrap(buffer.bytes.toByteArray());
      var chunk = new Chunk(size.getAndAdd(bytes.limit()), bytes.limit());
      while (bytes.hasRemaining()) {
        channel.write(bytes, chunk.offset + bytes.position());
      }
      chunksByPartition
          .computeIfAbsent(partition, _ -> Collections.synchronizedList(new ArrayList<>()))
          .add(chunk);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private static UncheckedIOException describeFailure(IOException cause) {
    String message =
        "cannot use a temporary file in %s (%s); name another directory with WUHOLLOW_JAVA_OPTIONS=-Djava.io.tmpdir=D"
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage());
    return new UncheckedIOException(new IOException(message, cause));
  }
}
