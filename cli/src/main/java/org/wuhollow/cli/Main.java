package org.wuhollow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import org.wuhollow.cli.command.WuhollowCommand;

public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(
        WuhollowCommand.execute(
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }
}
