package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.peer.PeerNode;
import picocli.CommandLine.Command;

@Command(name = "peer", description = "Runs one peer in the foreground.")
final class PeerCommand extends NodeCommand {
  PeerCommand() {
    super(NodeRole.PEER);
  }

  static NodeDirectory requirePeerDirectory(Path path) throws IOException {
    var directory = new NodeDirectory(path);
    if (directory.loadSettings().role() != NodeRole.PEER) {
      throw new IllegalArgumentException(path + " is an orderer's directory; give a peer's");
    }
    return directory;
  }

  @Override
  AutoCloseable startNode(NodeContext context) throws IOException {
    return PeerNode.start(context);
  }
}
