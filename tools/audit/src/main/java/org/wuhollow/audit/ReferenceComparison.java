package org.wuhollow.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;

/**
 * Compares the peers' reference indexes, which alone keep an old reference from applying twice,
 * with the replay.
 */
final class ReferenceComparison implements AuditObserver {
  private final Findings findings;
  private final List<ReferenceSpan> spans = new ArrayList<>();

  /** By organization ID, since the start of the replay. */
  private final Map<Integer, Long> holderSums = new HashMap<>();

  /** Copies of {@link #holderSums} before and after each span. */
  private final Map<Long, Map<Integer, Long>> holderSumsByHeight = new HashMap<>();

  /** By organization ID, the holders outside their spans that the replay has not reached. */
  private final Map<Integer, Set<ReferenceSpan.Holder>> unmatchedHolders = new HashMap<>();

  ReferenceComparison(Findings findings) {
    this.findings = findings;
  }

  /** Call this before the first block, for a span above the replay's start. */
  void addSpan(ReferenceSpan span) {
    spans.add(span);
    getUnmatchedHolders(span.organizationId()).addAll(span.outsideHolders());
    holderSums.put(span.organizationId(), 0L);
    holderSumsByHeight.put(span.firstHeight() - 1, Map.of());
    holderSumsByHeight.put(span.lastHeight(), Map.of());
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    Transaction transaction = validated.transaction();
    if (transaction != null
        && validated.verdict().isOutcome()
        && !transaction.proposal().reference().isEmpty()
        && holderSums.containsKey(transaction.proposal().organizationId())) {
      int organizationId = transaction.proposal().organizationId();
      long hash =
          ReferenceSpan.hashHolder(
              Digest.compute(Digest.REFERENCE_KEY, transaction.proposal().reference())
                  .substring(0, ReferenceSpan.KEY_BYTES),
              validated.getPosition(),
              validated.verdict().flag().getNumber(),
              transaction.id());
      holderSums.merge(organizationId, hash, Long::sum);
      getUnmatchedHolders(organizationId)
          .remove(new ReferenceSpan.Holder(validated.height(), hash));
    }
  }

  @Override
  public void onBlockEnd(long height) {
    holderSumsByHeight.computeIfPresent(height, (_, _) -> Map.copyOf(holderSums));
  }

  @Override
  public void onFinish(long height) {
    for (ReferenceSpan span : spans) {
      if (span.lastHeight() <= height
          && span.holderSum()
              != getSum(span, span.lastHeight()) - getSum(span, span.firstHeight() - 1)) {
        findings.addFailure(
            span.peer(),
            span.firstHeight(),
            "its reference index differs from the re-validated blocks from here to "
                + span.lastHeight());
      }
      span.outsideHolders().stream()
          .filter(getUnmatchedHolders(span.organizationId())::contains)
          .mapToLong(ReferenceSpan.Holder::height)
          .filter(holderHeight -> holderHeight <= height)
          .min()
          .ifPresent(
              holderHeight ->
                  findings.addFailure(
                      span.peer(),
                      holderHeight,
                      "its reference index differs from this re-validated block"));
    }
  }

  private Set<ReferenceSpan.Holder> getUnmatchedHolders(int organizationId) {
    return unmatchedHolders.computeIfAbsent(organizationId, _ -> new HashSet<>());
  }

  private long getSum(ReferenceSpan span, long height) {
    return holderSumsByHeight
        .getOrDefault(height, Map.of())
        .getOrDefault(span.organizationId(), 0L);
  }
}
