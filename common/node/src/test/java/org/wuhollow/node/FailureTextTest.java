package org.wuhollow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.storage.DiskErrors;

final class FailureTextTest {
  private final IOException root = new IOException("No space left on device");

  @Test
  void namesTheRootCauseOnce() {
    assertThat(FailureText.describeFailure(new IOException("Failed to flush", new Error(root))))
        .isEqualTo("Failed to flush (No space left on device)");
    assertThat(FailureText.describeFailure(new IOException("a: No space left on device", root)))
        .isEqualTo("a: No space left on device");
  }

  @Test
  void namesTheClassOfAnError() {
    assertThat(FailureText.describeFailure(new OutOfMemoryError("Direct buffer")))
        .isEqualTo("java.lang.OutOfMemoryError: Direct buffer");
  }

  @Test
  void namesPathRootCauseAndRemedyOfADiskError() {
    var libraryError = new IOException("Failed to write log entry (t:2, i:116)", root);
    var failure =
        new UncheckedIOException(
            "Cannot access the Raft log",
            DiskErrors.attachPath(Path.of("/data/ratis"), libraryError));

    assertThat(FailureText.describeNodeFailure(failure))
        .isEqualTo(
            "Cannot access the Raft log (/data/ratis: Failed to write log entry (t:2, i:116))"
                + " (No space left on device). Free or repair the disk, then restart the node.");
  }

  @Test
  void selectsTheRemedyByTheInnermostDiskError() {
    var failure =
        DiskErrors.attachPath(
            Path.of("/data"), new IOException("open", new AccessDeniedException("/data/log")));

    assertThat(FailureText.describeNodeFailure(failure))
        .contains("/data/log", "Permission is denied");
  }

  @Test
  void givesNoDiskRemedyForOtherFailures() {
    assertThat(FailureText.describeNodeFailure(new IOException("Address in use")))
        .isEqualTo("Address in use");
  }

  @Test
  void namesTheRemedyOfAReadOnlyDirectoryAndOfADanglingLink(@TempDir Path directory)
      throws IOException {
    Path link = Files.createSymbolicLink(directory.resolve("archive"), directory.resolve("absent"));

    assertThat(
            FailureText.describeNodeFailure(
                new FileSystemException("node.pid", null, "Read-only file system")))
        .contains("--config-dir");
    assertThat(FailureText.describeWithRemedy(new FileAlreadyExistsException(link.toString())))
        .endsWith("target is absent. Mount its disk");
  }
}
