package org.wuhollow.cli.command;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Creates and controls a test network, whose keys are all in one directory.",
    subcommands = {
      ClusterUpCommand.class,
      ClusterInitCommand.class,
      ClusterStatusCommand.class,
      ClusterStartCommand.class,
      ClusterStopCommand.class,
      ClusterDownCommand.class
    })
final class ClusterCommand {}
