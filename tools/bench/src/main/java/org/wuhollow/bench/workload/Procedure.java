package org.wuhollow.bench.workload;

import java.util.Locale;

/** An optional entry of a workload's mix: a fixed sequence of operations, its steps. */
public enum Procedure {
  LOAN(3),
  LETTER_OF_CREDIT(5),
  SHIPMENT(3),
  TRANSFER_CASH(1),
  REJECTED_PAYMENT(1),
  ATOMIC_PAYMENT(1);

  private final int stepCount;

  Procedure(int stepCount) {
    this.stepCount = stepCount;
  }

  public int getStepCount() {
    return stepCount;
  }

  public String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
