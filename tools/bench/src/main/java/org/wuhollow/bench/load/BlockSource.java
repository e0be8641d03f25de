package org.wuhollow.bench.load;

import java.io.IOException;
import org.wuhollow.protocol.StoredBlock;

/** The committed blocks of a network with their flags, in order from height 1. */
interface BlockSource extends AutoCloseable {
  /** Waits for the next block. Throws if no peer can supply it, or after {@link #close}. */
  StoredBlock takeBlock() throws IOException, InterruptedException;

  /** Thread-safe. */
  @Override
  void close();
}
