package org.wuhollow.orderer.store;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.Block;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;

/** Verified copies of blocks whose records are damaged, in one file each. Any thread may read. */
final class RepairedBlocks {
  private static final Logger LOG = LoggerFactory.getLogger(RepairedBlocks.class);

  private final FileSystem fileSystem;
  private final Path directory;
  private final NavigableSet<Long> heights = new ConcurrentSkipListSet<>();

  RepairedBlocks(OrdererEnvironment environment) {
    fileSystem = environment.fileSystem();
    directory = environment.dataDirectory().resolve("repaired");
    try {
      if (fileSystem.exists(directory)) {
        fileSystem.listNames(directory).stream()
            .filter(name -> name.matches("\\d{1,18}"))
            .forEach(name -> heights.add(Long.parseLong(name)));
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  void addBlock(long height, Block block) {
    try {
      fileSystem.createDirectories(directory);
    } catch (IOException e) {
      throw describeFailure(e);
    }
    new AtomicFile(fileSystem, getPath(height)).write(block.toByteArray());
    heights.add(height);
  }

  @Nullable Block findBlock(long height) {
    if (!heights.contains(height)) {
      return null;
    }
    try {
      Optional<byte[]> bytes = new AtomicFile(fileSystem, getPath(height)).read();
      return bytes.isEmpty() ? null : Block.parseFrom(bytes.get());
    } catch (DamagedFileException | UncheckedIOException | InvalidProtocolBufferException e) {
      LOG.warn("The repaired copy of block {} is damaged too: {}", height, e.getMessage());
      return null;
    }
  }

  void deleteBlocksBelow(long retainedHeight) {
    try {
      for (long height : heights.headSet(retainedHeight)) {
        fileSystem.deleteIfExists(getPath(height));
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
    heights.headSet(retainedHeight).clear();
  }

  private Path getPath(long height) {
    return directory.resolve(Long.toString(height));
  }

  private UncheckedIOException describeFailure(IOException cause) {
    return new UncheckedIOException(
        "Cannot access " + directory + ": " + cause.getMessage(), cause);
  }
}
