package org.wuhollow.core.transaction;

import org.wuhollow.protocol.Limits;

/**
 * The state that one organization's transactions may read in one block. See
 * docs/reference/validity.md.
 */
public final class ReadBudget {
  private static final int VALUE_BYTES_PER_UNIT = 1_024;
  private static final int UNITS_PER_RANGE = 64;
  private static final int BLOCK_BYTES_PER_UNIT = 128;

  private final long totalUnits;
  private long remainingUnits;

  public ReadBudget(long units) {
    totalUnits = units;
    remainingUnits = units;
  }

  public static ReadBudget forBlock(Limits limits) {
    return new ReadBudget(
        (long) limits.getMaxBlockBytes() / BLOCK_BYTES_PER_UNIT + limits.getMaxRangeRows());
  }

  /** Charges a point read or a row of a range. {@code valueBytes} is 0 for an absent key. */
  public void chargeKey(int valueBytes) {
    remainingUnits -= 1L + valueBytes / VALUE_BYTES_PER_UNIT;
  }

  /** Charges the start of a range, without its rows. */
  public void chargeRange() {
    remainingUnits -= UNITS_PER_RANGE;
  }

  /** Returns a new budget of the units that this one has left. */
  public ReadBudget copyRemainder() {
    return new ReadBudget(remainingUnits);
  }

  /** Charges all that has been charged to {@code other}. */
  public void chargeUsageOf(ReadBudget other) {
    remainingUnits -= other.totalUnits - other.remainingUnits;
  }

  /** Returns whether any further read would exceed the budget. */
  public boolean isExhausted() {
    return remainingUnits <= 0;
  }

  /** Once true it stays true, so a reader can stop at any point without changing the outcome. */
  public boolean isExceeded() {
    return remainingUnits < 0;
  }
}
