package org.wuhollow.audit.check;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.validate.ValidatedTransaction;

/** Collects the first failures and warnings of an audit, without repeats. Thread-safe. */
public final class Findings {
  private static final int MAX_COUNT = 1000;

  private final Set<Finding> failures = new LinkedHashSet<>();
  private final Set<Finding> warnings = new LinkedHashSet<>();

  public synchronized void addFailure(
      @Nullable String peer, @Nullable Long height, String message) {
    addFinding(failures, new Finding(peer, height, message));
  }

  public void addFailure(ValidatedTransaction transaction, String message) {
    addFailure(null, transaction.height(), "transaction " + transaction.index() + ": " + message);
  }

  /** Adds something that an auditor should know, but that breaks no rule. */
  public synchronized void addWarning(@Nullable String peer, String message) {
    addFinding(warnings, new Finding(peer, null, message));
  }

  public synchronized List<Finding> getFailures() {
    return List.copyOf(failures);
  }

  public synchronized List<Finding> getWarnings() {
    return List.copyOf(warnings);
  }

  private static void addFinding(Set<Finding> findings, Finding finding) {
    findings.add(
        findings.size() < MAX_COUNT
            ? finding
            : new Finding(null, null, "further findings are omitted"));
  }
}
