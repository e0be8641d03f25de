package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.storage.StateChunk;

/** Checks and decodes the consecutive chunks of one snapshot or state file. Not thread-safe. */
public final class ChunkDecoder {
  /** How a chunk encodes its rows. */
  public enum Format {
    /** The records of a state file, or of a snapshot of release 0.1.0. */
    STATE_FILE,
    /** From {@link ChunkEncoder}, without deletions. */
    WHOLE_STATE,
    /** From {@link ChunkEncoder}, with deletions. */
    CHANGES
  }

  private final Format format;
  private final ValueCodec codec = new ValueCodec();
  private byte[] valueBuffer = new byte[0];
  private final EncodedRow row =
      new EncodedRow() {
        @Override
        public byte[] loadValue() {
          return valueBuffer;
        }
      };

  public ChunkDecoder(Format format) {
    this.format = format;
  }

  /** Calls {@code readChunk} on another thread, while {@code sink} takes the previous chunk. */
  public void decodeChunks(
      int chunkCount, IntFunction<ByteString> readChunk, StateStoreFactory.RowSink sink)
      throws InterruptedIOException {
    try (ExecutorService reader = Executors.newVirtualThreadPerTaskExecutor()) {
      ByteString chunk = ByteString.EMPTY;
      for (int index = 0; index < chunkCount; index++) {
        int nextIndex = index;
        Future<ByteString> next = reader.submit(() -> readChunk.apply(nextIndex));
        decodeChunk(chunk, sink);
        chunk = next.get();
      }
      decodeChunk(chunk, sink);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("cannot read a chunk", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while loading the state");
    }
  }

  /** Throws {@link MalformedDataException} if a row is malformed or out of order. */
  public void decodeChunk(ByteString chunk, StateStoreFactory.RowSink sink) {
    row.metadataBuffer = ArrayView.of(chunk).toExactArray();
    var reader = new ByteReader(row.metadataBuffer);
    codec.reset();
    if (format == Format.STATE_FILE) {
      valueBuffer = row.metadataBuffer;
    }
    while (reader.getRemaining() > 0) {
      if (format == Format.STATE_FILE) {
        readRecord(reader);
      } else {
        readCompressedRow(reader);
      }
      row.checkMetadata();
      sink.addEncodedRow(row);
    }
  }

  private void readRecord(ByteReader reader) {
    readKey(reader, 0, reader.readCount());
    reader.readUvarint();
    for (int guardCount = reader.readCount(); guardCount > 0; guardCount--) {
      reader.readUvarint();
    }
    row.metadataLength = reader.getPosition() - row.metadataOffset;
    row.valueLength = reader.readCount();
    row.valueOffset = reader.getPosition();
    reader.skipRaw(row.valueLength);
  }

  private void readCompressedRow(ByteReader reader) {
    int sharedLength = reader.readInt("shared length", 0, row.keyLength);
    int suffixLength = reader.readCount();
    row.metadataLength = reader.readCount();
    row.valueLength =
        reader.readInt("value length + 1", format == Format.CHANGES ? 0 : 1, StateChunk.MAX_BYTES)
            - 1;
    readKey(reader, sharedLength, suffixLength);
    reader.skipRaw(row.metadataLength);
    int length = Math.max(0, row.valueLength);
    if (length + ValueCodec.PADDING_BYTES > valueBuffer.length) {
      valueBuffer = new byte[length + ValueCodec.PADDING_BYTES];
    }
    byte[] chunk = row.metadataBuffer;
    int offset = reader.getPosition();
    reader.skipRaw(codec.decodeValue(chunk, offset, chunk.length, valueBuffer, length) - offset);
  }

  /** Also sets the offset of the metadata, which follows the key. */
  private void readKey(ByteReader reader, int sharedLength, int suffixLength) {
    int offset = reader.getPosition();
    reader.skipRaw(suffixLength);
    if (ByteArrays.compare(
            row.key,
            sharedLength,
            row.keyLength - sharedLength,
            row.metadataBuffer,
            offset,
            suffixLength)
        >= 0) {
      throw new MalformedDataException(
          "the key at offset " + offset + " of a chunk is out of order");
    }
    row.setKey(sharedLength, row.metadataBuffer, offset, suffixLength);
    row.metadataOffset = reader.getPosition();
  }
}
