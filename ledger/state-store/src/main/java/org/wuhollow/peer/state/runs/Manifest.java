package org.wuhollow.peer.state.runs;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;

/**
 * The durable description of a store. Replacing it is the only commit point.
 *
 * @param minBaseHeight the runs hold every deletion above this height that is a key's last change
 * @param runs newest first; the last one is the base
 */
@SuppressWarnings("ArrayRecordComponent") // The savepoint is opaque and never compared.
record Manifest(KeyHasher hasher, byte[] savepoint, long minBaseHeight, List<RunMetadata> runs) {
  static final String FILE_NAME = "manifest-2";
  private static final int FORMAT_VERSION = 2;

  record RunMetadata(int tier, List<TableMetadata> tables) {}

  /** Decodes a whole checksummed file, or throws {@link StateDamagedException}. */
  static <T> T readFile(FileSystem fileSystem, Path file, Function<ByteReader, T> decoder) {
    try {
      var reader =
          new ByteReader(
              new AtomicFile(fileSystem, file)
                  .read()
                  .orElseThrow(() -> new StateDamagedException(file + " is missing", null)));
      T content = decoder.apply(reader);
      reader.requireEnd();
      return content;
    } catch (DamagedFileException | MalformedDataException e) {
      throw new StateDamagedException(file + " is damaged: " + e.getMessage(), e);
    }
  }

  static Manifest decode(ByteReader reader) {
    reader.readInt("manifest version", FORMAT_VERSION, FORMAT_VERSION);
    var manifest =
        new Manifest(
            new KeyHasher(reader.readSvarint()),
            reader.readBytes().toByteArray(),
            reader.readUvarint(),
            reader.readList(
                run -> new RunMetadata(run.readInt(), run.readList(TableMetadata::decode))));
    if (manifest.runs.isEmpty()) {
      throw new MalformedDataException("it has no base run");
    }
    return manifest;
  }

  byte[] encode() {
    return new ByteWriter()
        .writeUvarint(FORMAT_VERSION)
        .writeSvarint(hasher.seed())
        .writeBytes(savepoint)
        .writeUvarint(minBaseHeight)
        .writeList(
            runs,
            (run, writer) ->
                writer.writeUvarint(run.tier()).writeList(run.tables(), TableMetadata::encode))
        .toByteArray();
  }
}
