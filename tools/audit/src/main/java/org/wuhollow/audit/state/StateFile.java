package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;

/** Checks an initial state file, and divides it into the row pages of a {@link StateRun}. */
final class StateFile {
  private static final long FILE_HEADER = 0x57485354_00000001L;
  private static final int MAX_CHUNK_BYTES = 16 << 20;
  private static final int MAX_PENDING_CHUNKS = 16;

  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(ByteString hash, List<PageReference> pages, byte[] lastKey) {}

  private final RunWriter index;
  private final Digest fileHash = new Digest(Digest.STATE_FILE);
  private byte[] lastKey = new byte[0];

  private StateFile(RunWriter index) {
    this.index = index;
  }

  /** Throws a {@link BadDataException} if the format, the key order or the hash is wrong. */
  static void indexFile(PageFile file, ByteString expectedHash, RunWriter index)
      throws IOException {
    var stateFile = new StateFile(index);
    try {
      stateFile.addChunks(file);
    } catch (EOFException e) {
      throw new BadDataException("the file is truncated");
    } catch (CompletionException e) {
      throw e.getCause() instanceof BadDataException cause ? cause : e;
    }
    require(
        stateFile.fileHash.finish().equals(expectedHash), "its hash is not the one in the genesis");
  }

  private void addChunks(PageFile file) throws IOException {
    require(
        ByteBuffer.wrap(file.readBytes(0, Long.BYTES)).getLong() == FILE_HEADER,
        "it is not a state file of version 1");
    Queue<CompletableFuture<Chunk>> pending = new ArrayDeque<>();
    long offset = Long.BYTES;
    for (int length = readChunkLength(file, offset);
        length > 0;
        length = readChunkLength(file, offset)) {
      long recordsOffset = offset + Integer.BYTES;
      byte[] records = file.readBytes(recordsOffset, length);
      pending.add(
          CompletableFuture.supplyAsync(
              () -> divideChunk(recordsOffset, records), Thread::startVirtualThread));
      if (pending.size() == MAX_PENDING_CHUNKS) {
        addChunk(pending.remove().join());
      }
      offset = recordsOffset + length;
    }
    require(offset + Integer.BYTES == file.channel().size(), "bytes follow the last chunk");
    for (CompletableFuture<Chunk> chunk : pending) {
      addChunk(chunk.join());
    }
  }

  private void addChunk(Chunk chunk) throws IOException {
    checkKeyOrder(lastKey, chunk.pages.getFirst().firstKey());
    lastKey = chunk.lastKey;
    fileHash.addRaw(chunk.hash);
    for (PageReference page : chunk.pages) {
      index.addRowPage(page);
    }
  }

  private static Chunk divideChunk(long recordsOffset, byte[] records) {
    Decoder decoder = new Decoder(records);
    List<PageReference> pages = new ArrayList<>();
    byte[] lastKey = new byte[0];
    while (decoder.hasRemaining()) {
      int pageStart = decoder.getOffset();
      while (decoder.hasRemaining()
          && decoder.getOffset() - pageStart < RunWriter.MIN_ROW_PAGE_BYTES) {
        StateRow row = StateRow.decode(decoder);
        checkKeyOrder(lastKey, row.key());
        require(row.value().version() == 1, "a key of the initial state does not have version 1");
        lastKey = row.key();
      }
      byte[] page = decoder.copyConsumedBytes(pageStart);
      pages.add(
          PageReference.create(new Decoder(page).readBytes(), recordsOffset + pageStart, page));
    }
    Digest hash = new Digest(Digest.STATE_CHUNK);
    hash.addRaw(records);
    return new Chunk(hash.finish(), pages, lastKey);
  }

  private static void checkKeyOrder(byte[] previousKey, byte[] key) {
    require(Arrays.compareUnsigned(previousKey, key) < 0, "keys are not strictly ascending");
  }

  private static int readChunkLength(PageFile file, long offset) throws IOException {
    int length = ByteBuffer.wrap(file.readBytes(offset, Integer.BYTES)).getInt();
    require(length >= 0 && length <= MAX_CHUNK_BYTES, "a chunk exceeds 16 MiB");
    return length;
  }
}
