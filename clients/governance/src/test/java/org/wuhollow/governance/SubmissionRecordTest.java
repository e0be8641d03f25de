package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.crypto.Hash;

class SubmissionRecordTest {
  private static final Hash CONFIGURATION_HASH = new Hash(1, 2, 3, 4);

  @TempDir Path directory;

  @Test
  void writableDirectoryKnowsWhetherItHasSentTheUpdate() throws IOException {
    var record = new SubmissionRecord(directory, CONFIGURATION_HASH);
    assertThat(record.describeEarlierSubmission()).isEmpty();

    record.create();

    assertThat(record.describeEarlierSubmission()).contains("the update was submitted earlier");
  }

  /** Uses an archive, because permissions do not bind the root user. */
  @Test
  void readOnlyDirectoryCannotRuleOutAnEarlierSubmission() throws IOException {
    Path archive = directory.resolve("member.zip");
    FileSystems.newFileSystem(archive, Map.of("create", "true")).close();
    try (FileSystem files = FileSystems.newFileSystem(archive, Map.of("accessMode", "readOnly"))) {
      var record = new SubmissionRecord(files.getPath("/"), CONFIGURATION_HASH);

      record.create();

      assertThat(record.describeEarlierSubmission().orElseThrow()).contains("read-only");
    }
  }
}
