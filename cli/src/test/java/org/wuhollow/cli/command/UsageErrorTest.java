package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.testsupport.ExpectedFailure;

class UsageErrorTest {
  @Test
  void usageErrorsExitWithTwo(@TempDir Path directory) {
    String option = "--dir=" + directory;

    assertThat(
            List.of(
                runCommand("status", option),
                runCommand("status", "xyz", option),
                runCommand("bench", option),
                runCommand("member", "renew", "--days=0", option),
                runCommand("token", "create", "admin", "--days=0", option)))
        .containsOnly(ExitCodes.INVALID_REQUEST);
  }

  @Test
  @ExpectedFailure("an option value that only a library refuses exits with 1 instead of 2")
  void valueThatALibraryRefusesExitsWithTwo(@TempDir Path directory) {
    assertThat(
            runCommand(
                "member",
                "init",
                "1st",
                "--roles=bank",
                "--dir=" + directory.resolve("member"),
                "--public=" + directory.resolve("public")))
        .isEqualTo(ExitCodes.INVALID_REQUEST);
  }

  private static int runCommand(String... arguments) {
    var output = new PrintWriter(new StringWriter());
    return WuhollowCommand.execute(output, output, arguments);
  }
}
