package org.wuhollow.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  ReferenceComparison(Findings findings) {
    this.findings = findings;
  }

  /** Call this before the first block, for a span above the replay's start. */
  void addSpan(ReferenceSpan span) {
    spans.add(span);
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
        && !transaction.proposal().reference().isEmpty()) {
      holderSums.computeIfPresent(
          transaction.proposal().organizationId(),
          (_, sum) ->
              sum
                  + ReferenceSpan.hashHolder(
                      Digest.compute(Digest.REFERENCE_KEY, transaction.proposal().reference())
                          .substring(0, ReferenceSpan.KEY_BYTES),
                      validated.getPosition(),
                      validated.verdict().flag().getNumber(),
                      transaction.id()));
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
    }
  }

  private long getSum(ReferenceSpan span, long height) {
    return holderSumsByHeight
        .getOrDefault(height, Map.of())
        .getOrDefault(span.organizationId(), 0L);
  }
}
