package org.wuhollow.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.node.generator.NodeAddress;
import org.wuhollow.node.generator.SitePlacement;

/** Assigns nodes to the hosts in a text file with lines of the form {@code HOST[:PORT] [SITE]}. */
public final class HostsFile {
  private static final Pattern LINE =
      Pattern.compile("([A-Za-z0-9.-]+)(?::([0-9]{1,5}))?(?:\\s+(\\S+))?");
  private static final int MAX_PORT = 65535;

  private HostsFile() {}

  /**
   * Gives each of {@code nodeNames} the next line, starting over after the last. A node takes two
   * ports, so each further node at one address moves up by two.
   */
  public static Map<String, NodeAddress> assignAddresses(
      Path file, List<String> nodeNames, int defaultPort) throws IOException {
    return assignLines(file, nodeNames, parseLines(file), defaultPort);
  }

  /** Gives each node the next line of the site that {@link SitePlacement} selects for it. */
  public static Map<String, NodeAddress> assignAddressesBySite(
      Path file, NetworkSpecification specification, int defaultPort) throws IOException {
    Map<String, Deque<MatchResult>> linesBySite = new HashMap<>();
    SequencedMap<String, Integer> hostCountsBySite = new LinkedHashMap<>();
    for (MatchResult line : parseLines(file)) {
      String site = line.group(3);
      if (site == null) {
        throw new IOException(
            "%s: '%s' has no SITE, which a placement by site needs".formatted(file, line.group()));
      }
      linesBySite.computeIfAbsent(site, _ -> new ArrayDeque<>()).add(line);
      hostCountsBySite.merge(site, 1, Integer::sum);
    }
    List<MatchResult> nodeLines = new ArrayList<>();
    for (String site : SitePlacement.assignSites(specification, hostCountsBySite)) {
      Deque<MatchResult> siteLines = Objects.requireNonNull(linesBySite.get(site));
      nodeLines.add(siteLines.remove());
      siteLines.add(nodeLines.getLast());
    }
    return assignLines(file, specification.getNodeNames(), nodeLines, defaultPort);
  }

  private static Map<String, NodeAddress> assignLines(
      Path file, List<String> nodeNames, List<MatchResult> lines, int defaultPort)
      throws IOException {
    Map<String, Integer> nodeCountsByAddress = new HashMap<>();
    Map<String, String> nodesByEndpoint = new HashMap<>();
    Map<String, NodeAddress> addresses = new LinkedHashMap<>();
    for (String name : nodeNames) {
      MatchResult line = lines.get(addresses.size() % lines.size());
      String host = line.group(1).toLowerCase(Locale.ROOT);
      int basePort = line.group(2) == null ? defaultPort : Integer.parseInt(line.group(2));
      int port =
          basePort + 2 * (nodeCountsByAddress.merge(host + ":" + basePort, 1, Integer::sum) - 1);
      if (port < 1 || port >= MAX_PORT) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "%s: port %d of %s must be from 1 to %d",
                file,
                port,
                name,
                MAX_PORT - 1));
      }
      for (String endpoint : List.of(host + ":" + port, host + ":" + (port + 1))) {
        String other = nodesByEndpoint.put(endpoint, name);
        if (other != null) {
          throw new IOException(
              "%s: %s and %s both need %s; each node takes two consecutive ports"
                  .formatted(file, other, name, endpoint));
        }
      }
      addresses.put(name, new NodeAddress(host, port, port + 1, line.group(3)));
    }
    return addresses;
  }

  private static List<MatchResult> parseLines(Path file) throws IOException {
    List<MatchResult> results = new ArrayList<>();
    List<String> lines = Files.readAllLines(file);
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).replaceFirst("#.*", "").strip();
      Matcher matcher = LINE.matcher(line);
      if (matcher.matches()) {
        results.add(matcher.toMatchResult());
      } else if (!line.isEmpty()) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "%s:%d: expected HOST[:PORT] [SITE], but found '%s'",
                file,
                index + 1,
                line));
      }
    }
    if (results.isEmpty()) {
      throw new IOException(file + " names no host; write one HOST[:PORT] [SITE] on each line");
    }
    return results;
  }
}
