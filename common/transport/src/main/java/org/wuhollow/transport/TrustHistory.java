package org.wuhollow.transport;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * Finds the earlier configurations that accepted other certificates of an orderer. That verifies
 * every update, so it is done once for each latest configuration. Thread-safe.
 */
final class TrustHistory {
  private final Map<Integer, List<NetworkConfiguration>> changesByOrderer = new HashMap<>();
  private @Nullable Hash latestHash;

  /** Returns each configuration whose next update changed which certificates an orderer can use. */
  synchronized List<NetworkConfiguration> listTrustChanges(
      NetworkConfiguration latest, int ordererId) {
    if (!latest.getHash().equals(latestHash)) {
      changesByOrderer.clear();
      replayUpdates(latest);
      latestHash = latest.getHash();
    }
    return List.copyOf(changesByOrderer.getOrDefault(ordererId, List.of()));
  }

  private void replayUpdates(NetworkConfiguration latest) {
    NetworkConfiguration previous = NetworkConfiguration.fromGenesis(latest.getGenesisBytes());
    for (SignedConfigurationUpdate update : latest.listUpdates()) {
      NetworkConfiguration next = previous.applyUpdate(update);
      for (NodeDefinition orderer : previous.getOrderers()) {
        int id = orderer.getId();
        if (!describeTrust(previous, id).equals(describeTrust(next, id))) {
          changesByOrderer.computeIfAbsent(id, ignored -> new ArrayList<>()).add(previous);
        }
      }
      previous = next;
    }
  }

  private static List<?> describeTrust(NetworkConfiguration configuration, int ordererId) {
    NodeDefinition orderer = configuration.findOrderer(ordererId);
    Organization owner =
        orderer == null ? null : configuration.findOrganization(orderer.getOrganizationId());
    return orderer == null || owner == null
        ? List.of()
        : List.of(orderer.getSigningKey(), owner.getTlsRootsList(), owner.getRevokedTlsKeysList());
  }
}
