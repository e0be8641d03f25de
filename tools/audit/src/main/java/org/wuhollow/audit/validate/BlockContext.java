package org.wuhollow.audit.validate;

import org.wuhollow.audit.format.Header;
import org.wuhollow.protocol.Limits;

/**
 * What the flags of a block depend on, besides its transactions and the earlier ones.
 *
 * @param epoch the epoch in force at the block
 * @param horizon the lowest checked height that the block admits
 */
public record BlockContext(Header header, Epoch epoch, long horizon) {
  int getRulesVersion() {
    return epoch.getConfiguration().getRulesVersion();
  }

  Limits getLimits() {
    return epoch.getConfiguration().getLimits();
  }
}
