package org.wuhollow.orderer.store;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/**
 * The lowest height that pruning retains. Without a usable file it is 1, which counts no block as
 * pruned. Has one writer at a time.
 */
final class FirstHeightFile {
  private static final Logger LOG = LoggerFactory.getLogger(FirstHeightFile.class);
  private static final long UNPRUNED_HEIGHT = 1;

  private final AtomicFile file;
  private volatile long height = UNPRUNED_HEIGHT;

  FirstHeightFile(OrdererEnvironment environment) {
    file =
        new AtomicFile(
            environment.fileSystem(), environment.dataDirectory().resolve("first_height"));
    try {
      height = file.read(FirstHeightFile::decodeHeight).orElse(UNPRUNED_HEIGHT);
    } catch (DamagedFileException e) {
      LOG.warn("{}; deriving the first height from the headers", e.getMessage());
    }
  }

  private static long decodeHeight(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    long height = reader.readUvarint();
    reader.requireEnd();
    return height;
  }

  long getHeight() {
    return height;
  }

  /** The height is durable on return. */
  void writeHeight(long newHeight) {
    file.write(new ByteWriter().writeUvarint(newHeight).toByteArray());
    height = newHeight;
  }

  /** Must precede the storing of any block below the height. */
  void delete() {
    file.delete();
    height = UNPRUNED_HEIGHT;
  }
}
