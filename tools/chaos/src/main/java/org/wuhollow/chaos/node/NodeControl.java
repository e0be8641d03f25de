package org.wuhollow.chaos.node;

/** A command on a node's standard input: one line with the name and a decimal value. */
public enum NodeControl {
  SET_CLOCK_OFFSET_MS,
  SET_SYNC_DELAY_MS,
  /** The value seeds the operation that the power loss interrupts, and the bytes that survive. */
  LOSE_POWER
}
