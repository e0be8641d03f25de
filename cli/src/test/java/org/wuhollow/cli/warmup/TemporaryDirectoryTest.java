package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TemporaryDirectoryTest {
  @TempDir private Path parent;

  @Test
  void deletesTheDirectoryOfAKilledProcessButNotOfARunningOne() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "--class-path=" + System.getProperty("java.class.path"),
                Owner.class.getName(),
                parent.toString())
            .start();
    try {
      Path path = Path.of(process.inputReader().readLine());
      new TemporaryDirectory(parent).close();
      assertThat(path.resolve("data")).exists();

      process.destroyForcibly().waitFor();
      new TemporaryDirectory(parent).close();
      assertThat(parent).isEmptyDirectory();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void keepsItsOwnProcessesDirectoriesAndThoseWithoutALockFile() throws IOException {
    Path unlocked = Files.createDirectory(parent.resolve(TemporaryDirectory.PREFIX + "1"));
    try (var first = new TemporaryDirectory(parent)) {
      new TemporaryDirectory(parent).close();

      assertThat(first.getPath()).exists();
      assertThat(unlocked).exists();
    }
  }

  @Test
  void followsNoLink(@TempDir Path target) throws IOException {
    Path file = Files.createFile(target.resolve(TemporaryDirectory.LOCK_FILE_NAME));
    Files.createSymbolicLink(parent.resolve(TemporaryDirectory.PREFIX + "1"), target);

    new TemporaryDirectory(parent).close();

    assertThat(file).exists();
  }

  /** Holds a directory until its standard input ends. */
  static final class Owner {
    private Owner() {}

    public static void main(String[] arguments) throws IOException {
      try (var directory = new TemporaryDirectory(Path.of(arguments[0]))) {
        Files.createFile(directory.getPath().resolve("data"));
        System.out.println(directory.getPath());
        var _ = System.in.read();
      }
    }
  }
}
