package org.wuhollow.peer.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

final class ChecksummedFileTest {
  @Test
  void mutatedFileIsRefusedOrUnchanged(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("run");
    ByteString content = ByteString.copyFromUtf8("postings");
    ChecksummedFile.writeFile(file, ChecksummedFile.createWriter().writeRaw(content));

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                ByteString.copyFrom(Files.readAllBytes(file)),
                200,
                mutated -> {
                  Files.write(file, mutated.toByteArray());
                  assertThat(ChecksummedFile.readContent(file)).isEqualTo(content);
                },
                IOException.class);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void powerLossAfterTheRenameLeavesTheWholeFile() throws IOException {
    var disk = new InMemoryFileSystem();
    Path file = Path.of("/index/1-unchanged-heights");
    disk.createDirectories(file.getParent());
    ByteWriter writer = ChecksummedFile.createWriter().writeUvarint(7);

    ChecksummedFile.writeFile(disk, file, writer);
    disk.syncDirectory(file.getParent());
    disk.crash();

    try (FileHandle handle = disk.openForReading(file)) {
      assertThat(handle.readBytes(0, (int) handle.getSize())).isEqualTo(writer.toByteArray());
    }
  }
}
