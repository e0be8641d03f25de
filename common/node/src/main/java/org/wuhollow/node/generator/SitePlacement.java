package org.wuhollow.node.generator;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Assigns the nodes of a new network to sites so that it survives the loss of any one, if the
 * counts allow that. The orderers take the sites in turn. Each organization has the lower half of
 * its peers, rounded up, in one site and the rest in a second. The first is that of its orderer,
 * whose votes wait for that many peers.
 */
public final class SitePlacement {
  private final SequencedMap<String, Integer> hostCountsBySite;
  private final List<String> nodeSites = new ArrayList<>();
  private final Multiset<String> usedSites = HashMultiset.create();

  private SitePlacement(SequencedMap<String, Integer> hostCountsBySite) {
    this.hostCountsBySite = hostCountsBySite;
  }

  /**
   * Returns the site of each name of {@link NetworkSpecification#getNodeNames}. Peers go to the
   * sites with the fewest nodes per host.
   */
  public static List<String> assignSites(
      NetworkSpecification specification, SequencedMap<String, Integer> hostCountsBySite) {
    if (hostCountsBySite.size() < 2) {
      throw new IllegalArgumentException(
          "a placement needs at least 2 sites, but got " + hostCountsBySite.keySet());
    }
    var placement = new SitePlacement(hostCountsBySite);
    placement.placeNodes(specification);
    return List.copyOf(placement.nodeSites);
  }

  private void placeNodes(NetworkSpecification specification) {
    List<String> sites = List.copyOf(hostCountsBySite.keySet());
    for (int index = 0; index < specification.ordererCount; index++) {
      addNodes(sites.get(index % sites.size()), 1);
    }
    int firstHalfCount = Math.ceilDiv(specification.peersPerOrganization, 2);
    for (int index = 0; index < specification.organizations.size(); index++) {
      String firstSite =
          index < specification.ordererCount ? nodeSites.get(index) : selectEmptiestSite(null);
      addNodes(firstSite, firstHalfCount);
      addNodes(selectEmptiestSite(firstSite), specification.peersPerOrganization - firstHalfCount);
    }
  }

  private String selectEmptiestSite(@Nullable String excludedSite) {
    return hostCountsBySite.keySet().stream()
        .filter(site -> !site.equals(excludedSite))
        .min(
            comparingDouble(
                site ->
                    (double) usedSites.count(site) / requireNonNull(hostCountsBySite.get(site))))
        .orElseThrow();
  }

  private void addNodes(String site, int count) {
    nodeSites.addAll(Collections.nCopies(count, site));
    usedSites.add(site, count);
  }
}
