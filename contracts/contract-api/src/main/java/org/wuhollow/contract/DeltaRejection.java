package org.wuhollow.contract;

import org.jspecify.annotations.Nullable;

/** A delta cannot be applied to the state that the endorser sees. */
public final class DeltaRejection extends ContractRejection {
  private static final long serialVersionUID = 1;

  private final @Nullable Long currentValue;
  private final transient Runnable readRecorder;

  public DeltaRejection(String message, @Nullable Long currentValue) {
    this(message, currentValue, () -> {});
  }

  /** {@code readRecorder} runs at each call of {@link #getCurrentValue}. */
  public DeltaRejection(String message, @Nullable Long currentValue, Runnable readRecorder) {
    super(message);
    this.readRecorder = readRecorder;
    this.currentValue = currentValue;
  }

  /**
   * Returns the value before the delta, or null if the key is absent or not an integer. This reads
   * the key, so a rejection then conflicts with any change of it.
   */
  public @Nullable Long getCurrentValue() {
    readRecorder.run();
    return currentValue;
  }

  /**
   * Returns the same value without a read. A rejection then stands while the delta fails, so the
   * number can be quoted, but must not decide whether to reject.
   */
  public @Nullable Long getValueForMessage() {
    return currentValue;
  }
}
