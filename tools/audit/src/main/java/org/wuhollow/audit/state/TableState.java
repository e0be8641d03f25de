package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;

/** A peer's state store, as it was when it was opened. */
public final class TableState extends StoredState {
  /** Newest first. */
  private final List<List<TableCursor.Table>> runs = new ArrayList<>();

  private final List<FileChannel> channels = new ArrayList<>();

  private TableState(long height, ByteString commitHash) {
    super("state store", height, commitHash);
  }

  /** Returns nothing unless {@code directory} has a complete store in the current format. */
  public static Optional<StoredState> open(Path directory) throws IOException {
    while (true) {
      byte[] manifest = readManifest(directory);
      try {
        return manifest.length == 0
            ? Optional.empty()
            : Optional.of(openManifest(directory, new Decoder(manifest)));
      } catch (NoSuchFileException e) {
        // A running peer deletes a table after it has replaced the manifest.
        require(!Arrays.equals(manifest, readManifest(directory)), e.getFile() + " is missing");
      }
    }
  }

  private static byte[] readManifest(Path directory) throws IOException {
    Path marker = directory.resolve("complete-runs-2");
    if (!Files.exists(marker)) {
      return new byte[0];
    }
    Path file = directory.resolve("manifest-2");
    byte[] manifest = AtomicFiles.readPayload(file);
    require(manifest.length > 0 || !Files.exists(marker), file + " is missing");
    return manifest;
  }

  private static TableState openManifest(Path directory, Decoder manifest) throws IOException {
    require(manifest.readUvarint() == 2, "the manifest's version is not 2");
    manifest.readSvarint(); // hash_seed
    var savepoint = new Decoder(manifest.readBytes());
    require(savepoint.readUvarint() == 1, "the savepoint's version is not 1");
    savepoint.readRaw(Digest.BYTES); // network_id
    long height = savepoint.readUvarint();
    savepoint.readUvarint(); // configuration_number
    var state = new TableState(height, ByteString.copyFrom(savepoint.readRaw(Digest.BYTES)));
    manifest.readUvarint(); // min_base_height
    try {
      for (int runCount = manifest.readInt(); runCount > 0; runCount--) {
        state.openRun(directory, manifest);
      }
      return state;
    } catch (IOException | BadDataException e) {
      state.close();
      throw e;
    }
  }

  private void openRun(Path directory, Decoder manifest) throws IOException {
    manifest.readUvarint(); // tier
    List<TableCursor.Table> tables = new ArrayList<>();
    for (int tableCount = manifest.readInt(); tableCount > 0; tableCount--) {
      long number = manifest.readUvarint();
      int rowCount = manifest.readInt();
      int indexOffset = manifest.readInt();
      int keyFileBytes = manifest.readInt();
      manifest.readUvarint(); // value_file_bytes
      manifest.readUvarint(); // max_height
      byte[] firstKey = manifest.readBytes();
      require(
          tables.isEmpty() || Arrays.compareUnsigned(tables.getLast().firstKey(), firstKey) < 0,
          "the tables of a run are not in key order");
      tables.add(
          new TableCursor.Table(
              openFile(directory, number, ".keys"),
              openFile(directory, number, ".values"),
              rowCount,
              indexOffset,
              keyFileBytes,
              firstKey));
    }
    runs.add(tables);
  }

  private TableFile openFile(Path directory, long tableNumber, String suffix) throws IOException {
    Path path = directory.resolve(tableNumber + suffix);
    channels.add(FileChannel.open(path));
    return new TableFile(path, channels.getLast(), channels.getLast().size(), tableNumber);
  }

  @Override
  List<byte[]> listBoundaryKeys() {
    return runs.isEmpty()
        ? List.of()
        : runs.getLast().stream().skip(1).map(TableCursor.Table::firstKey).toList();
  }

  @Override
  RowCursor createCursor(byte[] startKey) {
    return runs.stream()
        .map(tables -> createRunCursor(tables, startKey))
        .reduce(RowCursor.EMPTY, RowCursor::merge);
  }

  private static RowCursor createRunCursor(List<TableCursor.Table> tables, byte[] startKey) {
    int firstIndex = 0;
    while (firstIndex + 1 < tables.size()
        && Arrays.compareUnsigned(tables.get(firstIndex + 1).firstKey(), startKey) <= 0) {
      firstIndex++;
    }
    return RowCursor.concatenate(
            IntStream.range(firstIndex, tables.size())
                .mapToObj(
                    index ->
                        new TableCursor(
                            tables.get(index),
                            index + 1 < tables.size() ? tables.get(index + 1).firstKey() : null))
                .iterator())
        .skipRowsBelow(startKey);
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels) {
      channel.close();
    }
  }
}
