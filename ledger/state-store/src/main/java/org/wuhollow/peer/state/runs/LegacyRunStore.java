package org.wuhollow.peer.state.runs;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** Reads sorted runs of format 1, whose tables hold keys and values in the same blocks. */
final class LegacyRunStore implements LegacyStore {
  private static final int BLOCK_ALIGNMENT = 16;

  /** The checksum, and the length with this header. */
  private static final int BLOCK_HEADER_BYTES = 8;

  private record LegacyTable(long number, int blocksEndOffset) {}

  private final FileSystem fileSystem;
  private final Path directory;
  private final byte[] savepoint;
  private final List<List<LegacyTable>> runs;

  LegacyRunStore(FileSystem fileSystem, Path directory, ByteReader manifest) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    manifest.readInt("manifest version", 1, 1);
    manifest.readSvarint(); // The hash seed.
    savepoint = manifest.readBytes().toByteArray();
    runs = manifest.readList(LegacyRunStore::decodeRun);
  }

  @Override
  public byte[] readSavepoint() {
    return savepoint;
  }

  @Override
  public void writeRows(StateStoreFactory.RowSink sink) {
    try {
      var cursor = new MergingCursor(runs.stream().<Cursor>map(LegacyCursor::new).toList());
      for (EncodedRow row = cursor.nextRow(); row != null; row = cursor.nextRow()) {
        ByteString entry = ((LegacyCursor) row).entry;
        if (!entry.isEmpty()) {
          sink.addRow(row.copyKey(), LegacyStore.decodeEntry(entry));
        }
      }
    } catch (MalformedDataException e) {
      throw new StateDamagedException("a state table is malformed: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {}

  private static List<LegacyTable> decodeRun(ByteReader manifest) {
    manifest.readInt(); // The tier.
    return manifest.readList(
        reader -> {
          var table =
              new LegacyTable(
                  reader.readUvarint(),
                  reader.readInt("blocksEndOffset", BLOCK_ALIGNMENT + 1, 1 << 26));
          reader.readInt(); // The block count.
          reader.readInt(); // The bucket count.
          reader.readBytes(); // The first key.
          return table;
        });
  }

  /** Sets only the key of its row. */
  private final class LegacyCursor extends Cursor {
    private final Iterator<LegacyTable> tables;
    private long tableNumber;
    private byte[] blocks = FIRST_KEY;
    private int nextBlockOffset;
    private ByteReader block = new ByteReader(FIRST_KEY);

    /** Empty for a deletion. */
    private ByteString entry = ByteString.EMPTY;

    LegacyCursor(List<LegacyTable> tables) {
      this.tables = tables.iterator();
    }

    @Override
    boolean advance() {
      if (block.getRemaining() == 0) {
        if (nextBlockOffset >= blocks.length) {
          if (!tables.hasNext()) {
            return false;
          }
          readTable(tables.next());
        }
        openNextBlock();
      }
      int sharedLength = block.readInt("shared length", 0, keyLength);
      int suffixLength = block.readInt();
      int entryLength = block.readInt();
      setKey(sharedLength, block.readRaw(suffixLength).toByteArray(), 0, suffixLength);
      entry = block.readRaw(entryLength);
      return true;
    }

    private void readTable(LegacyTable table) {
      Path path = directory.resolve(table.number() + ".table");
      try (FileHandle file = fileSystem.openForReading(path)) {
        blocks = file.readBytes(0, table.blocksEndOffset());
      } catch (NoSuchFileException | EOFException e) {
        throw new StateDamagedException(path + " is missing or truncated", e);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read " + path, e);
      }
      fileSystem.evictFromCache(path);
      tableNumber = table.number();
      nextBlockOffset = BLOCK_ALIGNMENT;
    }

    private void openNextBlock() {
      int offset = nextBlockOffset;
      int remainingBytes = blocks.length - offset;
      int length =
          remainingBytes < BLOCK_HEADER_BYTES
              ? 0
              : ByteArrays.readInt(blocks, offset + Integer.BYTES);
      if (length <= BLOCK_HEADER_BYTES
          || length > remainingBytes
          || ByteArrays.readInt(blocks, offset)
              != TableFormat.computeChecksum(tableNumber, offset, blocks, offset, length)) {
        throw new MalformedDataException(
            "table " + tableNumber + " is damaged at offset " + offset);
      }
      block =
          new ByteReader(
              UnsafeByteOperations.unsafeWrap(
                  blocks, offset + BLOCK_HEADER_BYTES, length - BLOCK_HEADER_BYTES));
      nextBlockOffset += (length + BLOCK_ALIGNMENT - 1) & -BLOCK_ALIGNMENT;
    }
  }
}
