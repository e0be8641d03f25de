package org.wuhollow.audit.check;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.validate.ValidatedTransaction;

/**
 * Collects the first failures and warnings of each group, without repeats. No group holds findings
 * that different members can cause, so one member cannot displace the others. Thread-safe.
 */
public final class Findings {
  private static final int MAX_COUNT = 1000;

  private static final class BoundedSet {
    final Set<Finding> findings = new LinkedHashSet<>();
    final Map<String, Integer> countByGroup = new HashMap<>();

    void addFinding(String group, Finding finding) {
      if (countByGroup.getOrDefault(group, 0) == MAX_COUNT) {
        findings.add(new Finding(null, null, "further findings about " + group + " are omitted"));
      } else if (findings.add(finding)) {
        countByGroup.merge(group, 1, Integer::sum);
      }
    }
  }

  private final BoundedSet failures = new BoundedSet();
  private final BoundedSet warnings = new BoundedSet();

  public void addFailure(@Nullable String peer, @Nullable Long height, String message) {
    addFailure(formatGroup(peer), new Finding(peer, height, message));
  }

  /** The group is {@code subject}, such as "the signatures", and the creator's organization. */
  public void addFailure(ValidatedTransaction validated, String subject, String message) {
    addFailure(
        subject
            + " of organization "
            + Objects.requireNonNull(validated.transaction()).proposal().organizationId(),
        new Finding(null, validated.height(), "transaction " + validated.index() + ": " + message));
  }

  /** {@code group} is a noun phrase, which the report shows if it omits findings. */
  public synchronized void addFailure(String group, Finding finding) {
    failures.addFinding(group, finding);
  }

  /** Adds something that an auditor should know, but that breaks no rule. */
  public void addWarning(@Nullable String peer, String message) {
    addWarning(formatGroup(peer), new Finding(peer, null, message));
  }

  public synchronized void addWarning(String group, Finding finding) {
    warnings.addFinding(group, finding);
  }

  public synchronized List<Finding> getFailures() {
    return List.copyOf(failures.findings);
  }

  public synchronized List<Finding> getWarnings() {
    return List.copyOf(warnings.findings);
  }

  private static String formatGroup(@Nullable String peer) {
    return peer == null ? "the ledger" : "peer " + peer;
  }
}
