package org.wuhollow.orderer;

import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Block;

/** Notifications from an {@link Orderer}, on its event loop. */
public interface OrdererListener {
  /** Reports a new head. After a catch-up across pruned blocks, heights can be missing. */
  default void onFinalBlock(long height, Block block) {}

  /** Reports the configuration in force, at the start and after each update. */
  default void onConfiguration(NetworkConfiguration configuration) {}
}
