package org.wuhollow.peer;

import java.nio.file.Path;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.commit.Savepoint;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.storage.FileSystem;

/** Creates a peer's state store. */
public final class StateStores {
  private StateStores() {}

  static Path getStateDirectory(NodeDirectory peer) {
    return peer.getDataDirectory().resolve("state");
  }

  /** Uses the paths at which {@code peer} keeps its own state. */
  public static StateStoreFactory createFactory(
      FileSystem fileSystem, NodeDirectory peer, long offHeapBytes) {
    return createFactory(
        fileSystem, getStateDirectory(peer), Runtime.getRuntime().maxMemory(), offHeapBytes);
  }

  /** The store takes only savepoints from {@link Savepoint#encode}. */
  public static StateStoreFactory createFactory(
      FileSystem fileSystem, Path stateDirectory, long heapBytes, long offHeapBytes) {
    return new SortedRunStateStoreFactory(
        fileSystem,
        stateDirectory,
        heapBytes,
        offHeapBytes,
        savepoint -> Savepoint.decode(savepoint).height());
  }
}
