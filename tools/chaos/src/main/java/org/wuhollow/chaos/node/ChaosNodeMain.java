package org.wuhollow.chaos.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.wuhollow.cli.command.NodeCommand;
import org.wuhollow.cli.command.WuhollowCommand;
import org.wuhollow.node.NodeDirectory;

/** The entry point of a node that {@code chaos} launches: the usual node, with injected faults. */
public final class ChaosNodeMain {
  private ChaosNodeMain() {}

  /** The arguments are the node directory, and the links of {@link FaultyEnvironment#install}. */
  public static void main(String[] arguments) {
    try {
      var directory = new NodeDirectory(Path.of(arguments[0]));
      var environment = FaultyEnvironment.install(List.of(arguments).subList(1, arguments.length));

      System.exit(
          NodeCommand.runInEnvironment(
              directory, environment.getClock(), environment.getFileSystem()));
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.exit(WuhollowCommand.reportFailure(e, new PrintWriter(System.err, true, UTF_8)));
    }
  }
}
