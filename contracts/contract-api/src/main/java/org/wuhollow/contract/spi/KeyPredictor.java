package org.wuhollow.contract.spi;

import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Arguments;
import org.wuhollow.contract.ContractRejection;

/**
 * Lets a bundled contract name a key before a call reads it, so that a peer can read the keys of
 * many calls at once. A wrong prediction costs time, but changes no result.
 */
public interface KeyPredictor {
  /**
   * Returns the call's key that is least likely to be in a cache, or null.
   *
   * @throws ContractRejection if an argument is invalid
   */
  @Nullable String predictKey(Arguments arguments, OrganizationDirectory organizations);
}
