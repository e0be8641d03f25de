package org.wuhollow.consensus.conformance;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Checks that all orderers, across all their restarts, apply one sequence of decisions. */
final class AgreementChecker {
  private final List<Decision> agreedDecisions = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();

  synchronized void recordDecision(int ordererId, int index, Decision decision) {
    if (index == agreedDecisions.size()) {
      agreedDecisions.add(decision);
    } else if (!agreedDecisions.get(index).equals(decision)) {
      failures.add(
          new AssertionError(
              String.format(
                  Locale.ROOT,
                  "Fork at index %d: orderer %d applied %s after another applied %s",
                  index,
                  ordererId,
                  decision,
                  agreedDecisions.get(index))));
    }
  }

  synchronized void recordFailure(Throwable failure) {
    failures.add(failure);
  }

  synchronized List<String> getDecidedValues() {
    return agreedDecisions.stream().map(Decision::value).toList();
  }

  synchronized void assertNoFailure() {
    if (!failures.isEmpty()) {
      throw new AssertionError("An orderer failed: " + failures.getFirst(), failures.getFirst());
    }
  }

  /** Returns the failures so far, and forgets them. */
  synchronized List<Throwable> takeFailures() {
    List<Throwable> taken = List.copyOf(failures);
    failures.clear();
    return taken;
  }
}
