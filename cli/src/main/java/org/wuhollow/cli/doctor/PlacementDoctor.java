package org.wuhollow.cli.doctor;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.marker.MarkerPlacement;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/** Checks, from the configuration alone, what the loss of each site would stop. */
public final class PlacementDoctor {
  private static final String CHECK = "placement";

  private PlacementDoctor() {}

  /** Returns nothing for a network on one host, whose sites are only labels. */
  public static List<Finding> checkPlacement(NetworkConfiguration configuration) {
    List<NodeDefinition> nodes =
        Stream.concat(configuration.getOrderers().stream(), configuration.getPeers().stream())
            .toList();
    if (nodes.stream().map(NodeDefinition::getHost).distinct().count() == 1) {
      return List.of();
    }
    return nodes.stream()
        .map(NodeDefinition::getSite)
        .distinct()
        .sorted()
        .flatMap(site -> checkSite(configuration, site))
        .toList();
  }

  private static Stream<Finding> checkSite(NetworkConfiguration configuration, String site) {
    String subject = site.isEmpty() ? "the unnamed site" : "site " + site;
    List<String> problems = listProblems(configuration, site);
    return problems.isEmpty()
        ? Stream.of(new Finding(Severity.OK, subject, CHECK, "every member survives its loss"))
        : problems.stream().map(text -> new Finding(Severity.WARNING, subject, CHECK, text));
  }

  private static List<String> listProblems(NetworkConfiguration configuration, String site) {
    List<String> problems = new ArrayList<>();
    List<NodeDefinition> survivors =
        configuration.getOrderers().stream().filter(node -> !node.getSite().equals(site)).toList();
    if (survivors.size() < configuration.getOrdererQuorum()) {
      problems.add(
          String.format(
              Locale.ROOT,
              "its loss stops all commits: %d of %d orderers would remain, and a quorum is %d; move orderers to other sites",
              survivors.size(),
              configuration.getOrderers().size(),
              configuration.getOrdererQuorum()));
    }
    String memberNames =
        configuration.getOrganizations().stream()
            .filter(member -> areAllInSite(configuration.getPeers(member.getId()), site))
            .map(Organization::getName)
            .collect(joining(", "));
    if (!memberNames.isEmpty()) {
      problems.add(
          "its loss stops every operation that needs %s; give each a peer in another site"
              .formatted(memberNames));
    }
    String ordererNames =
        survivors.stream()
            .filter(node -> MarkerPlacement.dependsOnSite(configuration, node.getId(), site))
            .map(NodeDefinition::getName)
            .collect(joining(", "));
    if (!ordererNames.isEmpty()) {
      problems.add(
          "its loss suspends the vote markers of %s, which slows each vote; keep half of an orderer's marker peers in its own site"
              .formatted(ordererNames));
    }
    return problems;
  }

  private static boolean areAllInSite(List<NodeDefinition> peers, String site) {
    return !peers.isEmpty() && peers.stream().allMatch(peer -> peer.getSite().equals(site));
  }
}
