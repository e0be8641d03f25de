package org.wuhollow.cli.command;

import java.io.IOException;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.peer.PeerNode;
import picocli.CommandLine.Command;

@Command(name = "peer", description = "Runs one peer in the foreground.")
final class PeerCommand extends NodeCommand {
  PeerCommand() {
    super(NodeRole.PEER);
  }

  @Override
  AutoCloseable startNode(NodeContext context) throws IOException {
    return PeerNode.start(context);
  }
}
