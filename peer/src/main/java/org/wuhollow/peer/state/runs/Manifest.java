package org.wuhollow.peer.state.runs;

import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * The durable description of a store. Replacing it is the only commit point.
 *
 * @param runs newest first; the last one is the base
 */
@SuppressWarnings("ArrayRecordComponent") // The savepoint is opaque and never compared.
record Manifest(KeyHasher hasher, byte[] savepoint, List<RunMetadata> runs) {
  private static final int FORMAT_VERSION = 1;

  record RunMetadata(int tier, List<TableMetadata> tables) {}

  static Manifest decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readInt("manifest version", FORMAT_VERSION, FORMAT_VERSION);
    var manifest =
        new Manifest(
            new KeyHasher(reader.readSvarint()),
            reader.readBytes().toByteArray(),
            reader.readList(
                run -> new RunMetadata(run.readInt(), run.readList(TableMetadata::decode))));
    reader.requireEnd();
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
        .writeList(
            runs,
            (run, writer) ->
                writer.writeUvarint(run.tier()).writeList(run.tables(), TableMetadata::encode))
        .toByteArray();
  }
}
