package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.storage.DirectoryStamp.LONG_OUTAGE_MS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.storage.DirectoryStamp.Origin;

class DirectoryStampTest {
  private static final long START_TIME_MS = 1_800_000_000_000L;

  @TempDir private Path root;
  private Path directory;
  private Path file;

  @BeforeEach
  void writeStamp() throws IOException {
    directory = root.resolve("data");
    file = directory.resolve(DirectoryStamp.FILE_NAME);
    openStamp(directory, 0).write(START_TIME_MS, START_TIME_MS);
  }

  @Test
  void renamedDirectoryWithOtherPermissionsIsTheOriginal() throws IOException {
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
    Path renamed = Files.move(directory, root.resolve("mounted-elsewhere"));

    DirectoryStamp stamp = openStamp(renamed, 1_000);

    assertThat(stamp.getOrigin()).isEqualTo(Origin.ORIGINAL);
    assertThat(stamp.getVerifiedTimeMs()).isEqualTo(START_TIME_MS);
  }

  @Test
  void copyWithItsAttributesIsACopyUntilItsNextWrite() throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy"));
    Files.copy(file, copy.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);

    DirectoryStamp stamp = openStamp(copy, 1_000);

    assertThat(stamp.getOrigin()).isEqualTo(Origin.COPY);
    assertThat(stamp.getVerifiedTimeMs()).isZero();
    assertThat(stamp.getContinuousMs(START_TIME_MS + 1_000)).isZero();
    stamp.write(START_TIME_MS + 1_000, 0);
    assertThat(openStamp(copy, 2_000).getOrigin()).isEqualTo(Origin.ORIGINAL);
  }

  @Test
  void backupThatOverwritesTheExistingFileIsACopy() throws IOException {
    byte[] backup = Files.readAllBytes(file);
    FileTime backupTime = Files.getLastModifiedTime(file);
    openStamp(directory, 1_000).write(START_TIME_MS + 1_000, 0);

    Files.setLastModifiedTime(Files.write(file, backup), backupTime);

    assertThat(openStamp(directory, 2_000).getOrigin()).isEqualTo(Origin.COPY);
  }

  @Test
  void temporaryFileOfAnInterruptedWriteLeavesNoSignOfACopy() throws IOException {
    Files.createFile(directory.resolve(DirectoryStamp.FILE_NAME + ".tmp"));

    openStamp(directory, 1_000).write(START_TIME_MS + 1_000, 0);

    FileMetadata metadata = LocalFileSystem.INSTANCE.readMetadata(file);
    assertThat(metadata.modificationTime()).isEqualTo(metadata.creationTime());
    assertThat(openStamp(directory, 2_000).getOrigin()).isEqualTo(Origin.ORIGINAL);
  }

  @Test
  void damagedStampIsACopy() throws IOException {
    Files.write(file, new byte[] {1, 2, 3});

    assertThat(openStamp(directory, 0).getOrigin()).isEqualTo(Origin.COPY);
  }

  @Test
  void onlyALongOutageEndsTheContinuousTimeAlsoForLaterStarts() throws IOException {
    long shortEndMs = START_TIME_MS + LONG_OUTAGE_MS;
    assertThat(openStamp(directory, LONG_OUTAGE_MS).getContinuousMs(shortEndMs))
        .isEqualTo(LONG_OUTAGE_MS);

    DirectoryStamp stamp = openStamp(directory, LONG_OUTAGE_MS + 1);
    assertThat(stamp.getContinuousMs(shortEndMs + 1)).isZero();
    stamp.write(shortEndMs + 1, 0);

    assertThat(openStamp(directory, LONG_OUTAGE_MS + 8).getContinuousMs(shortEndMs + 8))
        .isEqualTo(7);
  }

  private static DirectoryStamp openStamp(Path directory, long elapsedMs) throws IOException {
    return DirectoryStamp.open(LocalFileSystem.INSTANCE, directory, START_TIME_MS + elapsedMs);
  }
}
