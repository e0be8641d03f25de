package org.wuhollow.peer.contract.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.host.MessageKind;
import org.wuhollow.contract.host.MessageReader;

class SandboxLauncherTest {
  @Test
  void findsLinkedAndIncludedFilesButNotTheirSiblings(@TempDir Path temporaryDirectory)
      throws IOException {
    Path directory = temporaryDirectory.toRealPath();
    Path javaHome = Files.createDirectory(directory.resolve("jdk"));
    Path security = Files.createDirectories(directory.resolve("conf/security"));
    Files.createSymbolicLink(javaHome.resolve("conf"), directory.resolve("conf"));
    Files.createSymbolicLink(javaHome.resolve("cycle"), javaHome);
    Files.createSymbolicLink(javaHome.resolve("src.zip"), directory.resolve("absent"));
    Files.writeString(directory.resolve("node.key"), "key");
    Path nested = Files.writeString(directory.resolve("nested.config"), "include=java.config");
    Path included =
        Files.writeString(
            directory.resolve("java.config"), "include ${unset}nested.config\n#include node.key");
    Path properties = Files.writeString(security.resolve("java.security"), "include " + included);

    assertThat(JdkFiles.listExternalFiles(javaHome)).containsOnly(properties, included, nested);
  }

  @Test
  void reportsTheCauseOfAFailedStart(@TempDir Path directory) throws Exception {
    String absentProgram = directory.resolve("java").toString();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                SandboxLauncher.class.getName(),
                absentProgram,
                "-cp",
                System.getProperty("java.class.path").replaceAll(":$", ""))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    var reader = new MessageReader(process.getInputStream(), 1_024);
    reader.receiveFrame();

    assertThat(reader.readKind()).isEqualTo(MessageKind.FATAL_FAILURE);
    assertThat(reader.readText())
        .contains("cannot execute " + absentProgram)
        .doesNotContain("Linux");
    process.waitFor();
  }
}
