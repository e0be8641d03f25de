package org.wuhollow.cli.command;

import java.io.IOException;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.orderer.node.OrdererNode;
import picocli.CommandLine.Command;

@Command(name = "orderer", description = "Runs one orderer in the foreground.")
final class OrdererCommand extends NodeCommand {
  OrdererCommand() {
    super(NodeRole.ORDERER);
  }

  @Override
  AutoCloseable startNode(NodeContext context) throws IOException {
    return OrdererNode.start(context);
  }
}
