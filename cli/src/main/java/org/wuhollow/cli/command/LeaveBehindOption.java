package org.wuhollow.cli.command;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The nodes that a proposal of a higher rules version may stop. */
final class LeaveBehindOption {
  @Option(
      names = "--leave-behind",
      paramLabel = "NODE",
      split = ",",
      description = "Activate although these nodes are not upgraded. They halt until they are.")
  private List<String> names = new ArrayList<>();

  List<String> getNames() {
    return names;
  }
}
