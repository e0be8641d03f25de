package org.wuhollow.peer.sync;

import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.SignedHeader;

/**
 * The highest header that is proven final. A peer is not ready below it, so it counts only while
 * its signers are orderers: retired keys must not delay readiness. Thread-safe.
 */
final class KnownHead {
  private SignedHeader header = SignedHeader.getDefaultInstance();
  private long height;
  private long configurationNumber;

  /** {@code configuration} was in force before {@code newHeader} was verified. */
  synchronized void recordHeader(
      long newHeight, SignedHeader newHeader, NetworkConfiguration configuration) {
    if (newHeight > getHeight(configuration)) {
      height = newHeight;
      header = newHeader;
      configurationNumber = configuration.getNumber();
    }
  }

  synchronized long getHeight(NetworkConfiguration configuration) {
    if (configuration.getNumber() > configurationNumber) {
      configurationNumber = configuration.getNumber();
      if (!HeaderSigners.reachThreshold(configuration, header)) {
        height = 0;
      }
    }
    return height;
  }
}
