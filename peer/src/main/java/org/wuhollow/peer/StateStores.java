package org.wuhollow.peer;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.StateStoreKind;
import org.wuhollow.peer.state.RocksStateStoreFactory;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.storage.FileSystem;

/** Creates the state store that a peer's settings name. */
public final class StateStores {
  private StateStores() {}

  static Path getStateDirectory(NodeDirectory peer) {
    return peer.getDataDirectory().resolve("state");
  }

  /** Uses the paths at which {@code peer} keeps its own state. */
  public static StateStoreFactory createFactory(
      StateStoreKind kind, FileSystem fileSystem, NodeDirectory peer, long offHeapBytes)
      throws IOException {
    return createFactory(
        kind, fileSystem, getStateDirectory(peer), peer.path().resolve("native"), offHeapBytes);
  }

  /** RocksDB bypasses {@code fileSystem}, and unpacks its library in {@code libraryDirectory}. */
  public static StateStoreFactory createFactory(
      StateStoreKind kind,
      FileSystem fileSystem,
      Path stateDirectory,
      Path libraryDirectory,
      long offHeapBytes)
      throws IOException {
    return switch (kind) {
      case SORTED_RUNS ->
          new SortedRunStateStoreFactory(
              fileSystem, stateDirectory, Runtime.getRuntime().maxMemory(), offHeapBytes);
      case ROCKSDB -> {
        RocksStateStoreFactory.loadNativeLibrary(libraryDirectory);
        yield new RocksStateStoreFactory(stateDirectory, offHeapBytes);
      }
    };
  }
}
