package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FileModesTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"rwxr-xr-x, rwx------", "rwxrwx--x, rwx------", "rwxr-x---, rwxr-x---"})
  void restrictsOnlyADirectoryThatIsOpenToAll(String mode, String expectedMode) throws IOException {
    setMode(directory, mode);

    FileModes.restrictDirectory(directory);

    assertThat(getMode(directory)).isEqualTo(expectedMode);
  }

  @ParameterizedTest
  @CsvSource({"rw-------, rw-------", "rw-r-----, rw-r-----", "rw-r--r--, rw-------"})
  void replacedFileKeepsItsModeUnlessAKeyWouldBePublic(String mode, String expectedKeyMode)
      throws IOException {
    Path file = setMode(Files.createFile(directory.resolve("node.yaml")), mode);
    Path keyFile = setMode(Files.createFile(directory.resolve("tls.pem")), mode);

    PublicFiles.writeFile(file, new byte[1]);
    PemFiles.writePrivateFile(keyFile, new byte[1]);

    assertThat(getMode(file)).isEqualTo(mode);
    assertThat(getMode(keyFile)).isEqualTo(expectedKeyMode);
  }

  /** Only root can give a file away, so another user checks just the modes. */
  @Test
  void newEncryptionKeyGetsTheOwnerAndModeOfTheTlsKey() throws IOException {
    Path peer = directory.resolve("peer");
    Path keyDirectory = setMode(Files.createDirectories(peer.resolve("keys")), "rwxr-x---");
    Path credentialFile = setMode(Files.createFile(keyDirectory.resolve("tls.pem")), "rw-r-----");
    if (Files.getAttribute(credentialFile, "unix:uid").equals(0)) {
      Files.setAttribute(credentialFile, "unix:uid", 4321);
      Files.setAttribute(keyDirectory, "unix:uid", 4321);
    }
    Path member = directory.resolve("member");
    EncryptionKeyFiles.generateKey(member);

    EncryptionKeyFiles.copyKeys(member, peer);
    EncryptionKeyFiles.generateKey(peer);

    assertThat(getMode(EncryptionKeyFiles.listFiles(member).getFirst())).isEqualTo("rw-------");
    assertThat(Files.getOwner(keyDirectory.resolve("encryption")))
        .isEqualTo(Files.getOwner(keyDirectory));
    assertThat(EncryptionKeyFiles.listFiles(peer))
        .hasSize(2)
        .allSatisfy(
            file -> {
              assertThat(getMode(file)).isEqualTo("rw-r-----");
              assertThat(Files.getOwner(file)).isEqualTo(Files.getOwner(credentialFile));
            });
  }

  private static Path setMode(Path path, String mode) throws IOException {
    return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private static String getMode(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
