package org.wuhollow.orderer.marker;

import java.util.Objects;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.config.NetworkConfiguration;

/** Relates the holders of an orderer's markers to the sites of a configuration. */
public final class MarkerPlacement {
  private MarkerPlacement() {}

  /** Returns whether the usual holders outside {@code site} cannot release the orderer's votes. */
  public static boolean dependsOnSite(
      NetworkConfiguration configuration, int ordererId, String site) {
    MarkerQuorums quorums = MarkerQuorums.of(configuration, ordererId);
    return quorums.hasHolders()
        && !quorums.hasWriteQuorum(
            id -> !Objects.requireNonNull(configuration.findPeer(id)).getSite().equals(site));
  }
}
