package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnvironmentOptionsTest {
  private final StringWriter output = new StringWriter();

  @Test
  void variableSuppliesRequiredOptionUnlessTheArgumentIsGiven(@TempDir Path directory) {
    Map<String, String> environment =
        Map.of("WUHOLLOW_DIR", directory + "/variable", "WUHOLLOW_PORT", "80");

    assertThat(runCommand(environment, "peer")).isEqualTo(ExitCodes.FAILURE);
    assertThat(output.toString()).contains("/variable is not a node directory");
    assertThat(runCommand(environment, "peer", "--dir", directory + "/argument"))
        .isEqualTo(ExitCodes.FAILURE);
    assertThat(output.toString()).contains("/argument is not a node directory");
  }

  @Test
  void malformedValueNamesItsVariable() {
    assertThat(runCommand(Map.of("WUHOLLOW_PORT", "tcp://10.0.0.1:80"), "gateway", "--dir", "none"))
        .isEqualTo(ExitCodes.INVALID_REQUEST);
    assertThat(output.toString()).startsWith("WUHOLLOW_PORT: ").contains("is not an int");
  }

  @Test
  void serverRefusesUnknownVariable() {
    assertThat(runCommand(Map.of("WUHOLLOW_LISTEN_PROT", "1"), "orderer", "--dir", "none"))
        .isEqualTo(ExitCodes.INVALID_REQUEST);
    assertThat(output.toString())
        .startsWith("error: unknown environment variable WUHOLLOW_LISTEN_PROT;")
        .contains("WUHOLLOW_LISTEN_PORT", "WUHOLLOW_WARM_UP_S");
  }

  @Test
  void serverRefusesUnknownLogLevel() {
    assertThat(runCommand(Map.of("WUHOLLOW_LOG_LEVEL", "loud"), "peer", "--dir", "none"))
        .isEqualTo(ExitCodes.INVALID_REQUEST);
    assertThat(output.toString()).contains("WUHOLLOW_LOG_LEVEL is 'loud'");
  }

  private int runCommand(Map<String, String> environment, String... arguments) {
    output.getBuffer().setLength(0);
    var writer = new PrintWriter(output, true);
    return WuhollowCommand.execute(new EnvironmentOptions(environment), writer, writer, arguments);
  }
}
