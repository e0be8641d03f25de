package org.wuhollow.cli.command;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.wuhollow.governance.Endpoint;
import org.wuhollow.governance.NodeRequest;
import org.wuhollow.node.NodeRole;
import picocli.CommandLine.Option;

/** The options that describe nodes which a member creates. */
final class NewNodeOptions {
  @Option(
      names = "--peer",
      paramLabel = "NAME=HOST:PORT",
      description = "A peer, and where other members reach it. Repeatable.")
  private List<String> peers = new ArrayList<>();

  @Option(names = "--orderer", paramLabel = "NAME=HOST:PORT", description = "Likewise an orderer.")
  private List<String> orderers = new ArrayList<>();

  @Option(
      names = "--site",
      paramLabel = "S",
      description = "Label that nodes near each other share. Used for routing only.")
  private String site = "";

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A setting for their node.yaml.")
  private Map<String, String> settings = new LinkedHashMap<>();

  List<NodeRequest> createRequests() {
    return Stream.concat(
            orderers.stream().map(text -> createRequest(NodeRole.ORDERER, text)),
            peers.stream().map(text -> createRequest(NodeRole.PEER, text)))
        .toList();
  }

  private NodeRequest createRequest(NodeRole role, String text) {
    String[] parts = text.split("=", 2);
    if (parts.length < 2) {
      throw new UsageException("--%s is '%s', not NAME=HOST:PORT".formatted(role, text));
    }
    return new NodeRequest(
        parts[0],
        role,
        UsageException.parseArgument("--" + role, parts[1], Endpoint::parse),
        site,
        settings);
  }
}
