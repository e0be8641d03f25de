package org.wuhollow.contract.spi;

import org.wuhollow.contract.ContractRejection;

/** A function's rejection, with what the function had observed until then. */
public final class ConditionalRejection extends ContractRejection {
  private static final long serialVersionUID = 1;

  private final transient SimulationResult conditions;

  public ConditionalRejection(String message, SimulationResult conditions) {
    super(message);
    this.conditions = conditions;
  }

  /**
   * Returns reads, ranges, time bounds and deltas. While the deltas stay within their bounds, each
   * addition of the function succeeds or fails as it did.
   */
  public SimulationResult getConditions() {
    return conditions;
  }
}
