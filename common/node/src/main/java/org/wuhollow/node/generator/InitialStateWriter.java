package org.wuhollow.node.generator;

import java.io.IOException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.protocol.Configuration;

/** Supplies the state at height 0 of a generated network. */
public interface InitialStateWriter {
  /**
   * Writes {@code cluster.getInitialStateFile()} and returns its hash. The organization directories
   * exist and can store identity keys. The genesis, and so the network ID, does not exist yet.
   */
  Hash writeInitialState(Configuration configuration, ClusterDirectory cluster) throws IOException;
}
