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
  @ExpectedFailure("a usage error that a command finds after parsing exits with 1 instead of 2")
  void usageErrorsExitWithTwo(@TempDir Path directory) {
    String option = "--dir=" + directory;

    assertThat(
            List.of(
                runCommand("status", option),
                runCommand("status", "xyz", option),
                runCommand("token", "create", "admin", "--days=0", option)))
        .containsOnly(ExitCodes.INVALID_REQUEST);
  }

  private static int runCommand(String... arguments) {
    var output = new PrintWriter(new StringWriter());
    return WuhollowCommand.execute(output, output, arguments);
  }
}
