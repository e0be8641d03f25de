package org.wuhollow.contract;

import org.jspecify.annotations.Nullable;

/** A delta cannot be applied to the state that the endorser sees. */
public final class DeltaRejection extends ContractRejection {
  private static final long serialVersionUID = 1;

  private final @Nullable Long currentValue;

  public DeltaRejection(String message, @Nullable Long currentValue) {
    super(message);
    this.currentValue = currentValue;
  }

  /** Returns the value before the delta, or null if the key is absent or not an integer. */
  public @Nullable Long getCurrentValue() {
    return currentValue;
  }
}
