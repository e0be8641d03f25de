package org.wuhollow.bench.preload;

/** A committed change to a record that the generator tracks. */
public sealed interface RecordChange {
  record Receipt(int slot, ReceiptState state) implements RecordChange {}

  /** Grain added to a balance. */
  record Inflow(int balance, long quantity) implements RecordChange {}
}
