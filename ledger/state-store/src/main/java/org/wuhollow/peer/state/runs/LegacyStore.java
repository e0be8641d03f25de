package org.wuhollow.peer.state.runs;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.FileSystem;

/** Reads a store that release 0.1.0 wrote, once, to convert it. */
interface LegacyStore extends StateStoreFactory.RowSource, Closeable {
  /** Returns null unless the directory holds a complete store of an earlier format. */
  static @Nullable LegacyStore open(FileSystem fileSystem, Path directory) throws IOException {
    if (fileSystem.exists(directory.resolve("complete-runs-1"))) {
      return Manifest.readFile(
          fileSystem,
          directory.resolve("manifest"),
          reader -> new LegacyRunStore(fileSystem, directory, reader));
    }
    return fileSystem.exists(directory.resolve("complete-1"))
        ? new LegacyRocksStore(directory)
        : null;
  }

  /** Decodes a version, the stored guards and the value. */
  static StateEntry decodeEntry(ByteString bytes) {
    try {
      ByteReader reader = new ByteReader(bytes);
      return new StateEntry(
          reader.readUvarint(),
          OrganizationSet.decode(reader),
          reader.readRaw(reader.getRemaining()));
    } catch (MalformedDataException e) {
      throw new StateDamagedException("the state store holds a malformed entry", e);
    }
  }

  byte[] readSavepoint() throws IOException;
}
