package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.LocalFileSystem;

class StatusIndexMergerTest {
  private static final int BLOCKS_PER_FILE = 10;
  private static final int BLOCK_TRANSACTIONS = 50_000;

  private static Hash createId(long height, int index) {
    return new Hash((height * BLOCK_TRANSACTIONS + index) * 0x9e3779b97f4a7c15L, 0, 0, 0);
  }

  /** The files are large enough for their groups to be split into several partitions. */
  @Test
  void mergedFileLocatesTheEntriesOfAllInputs(@TempDir Path directory) throws IOException {
    List<StatusIndexFile> files = new ArrayList<>();
    var builder = new StatusIndexBuilder(1);
    for (long height = 1; height <= 4 * BLOCKS_PER_FILE; height++) {
      for (int index = 0; index < BLOCK_TRANSACTIONS; index++) {
        builder.addEntry(createId(height, index), height, index);
      }
      if (height % BLOCKS_PER_FILE == 0) {
        files.add(builder.writeFile(LocalFileSystem.INSTANCE, directory, height));
        builder = new StatusIndexBuilder(height + 1);
      }
    }
    files.add(new StatusIndexBuilder(100).writeFile(LocalFileSystem.INSTANCE, directory, 100));

    var merger = new StatusIndexMerger(LocalFileSystem.INSTANCE, directory);
    List<StatusIndexFile> inputs = merger.selectInputs(files);
    assertThat(inputs).as("the files before the gap").isEqualTo(files.subList(0, 4));
    try (var reader =
        new StatusIndexReader(LocalFileSystem.INSTANCE, directory, merger.mergeFiles(inputs))) {
      for (long height = 1; height <= 4 * BLOCKS_PER_FILE; height++) {
        for (int index = 0; index < BLOCK_TRANSACTIONS; index += 997) {
          assertThat(reader.findCandidates(createId(height, index)))
              .containsExactly(new StatusIndexReader.Position(height, index));
        }
      }
      assertThat(reader.findCandidates(createId(100, 0))).isEmpty();
    }
  }

  @Test
  void unreadableFileCountsAsDamaged(@TempDir Path directory) throws IOException {
    StatusIndexFile file =
        new StatusIndexBuilder(1).writeFile(LocalFileSystem.INSTANCE, directory, 1);
    // A directory can be opened, but each read fails.
    Files.delete(directory.resolve(file.getName()));
    Files.createDirectory(directory.resolve(file.getName()));

    try (var reader = new StatusIndexReader(LocalFileSystem.INSTANCE, directory, file)) {
      assertThatThrownBy(() -> reader.findCandidates(createId(1, 0)))
          .isInstanceOf(StatusIndexReader.DamagedIndexException.class);
    }
  }
}
