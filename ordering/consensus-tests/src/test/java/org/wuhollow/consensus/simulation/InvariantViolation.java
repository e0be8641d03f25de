package org.wuhollow.consensus.simulation;

/** Ends a run. It is an error so that no handler in the code under test catches it. */
final class InvariantViolation extends AssertionError {
  private static final long serialVersionUID = 1L;

  private final String invariant;

  InvariantViolation(String invariant, String details) {
    super(invariant + ": " + details);
    this.invariant = invariant;
  }

  String getInvariant() {
    return invariant;
  }
}
