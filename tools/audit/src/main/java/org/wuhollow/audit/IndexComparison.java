package org.wuhollow.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/** Compares the peers' status and duplicate indexes with the final verdicts of the replay. */
final class IndexComparison implements AuditObserver {
  /** The sums of the entries' hashes since the start of the replay. */
  private record Sums(long statusSum, long decisionSum) {}

  private final Findings findings;
  private final List<IndexSpan> spans = new ArrayList<>();
  private final NavigableSet<Long> pendingPositions = new TreeSet<>();
  private final Map<Long, Sums> sumsByPosition = new HashMap<>();
  private long statusSum;
  private long decisionSum;

  IndexComparison(Findings findings) {
    this.findings = findings;
  }

  /** Call this before the first block. Ignores a span that begins below the replay's start. */
  void addSpan(IndexSpan span, long startHeight) {
    if (span.startPosition() >= (startHeight + 1) * StateValue.VERSIONS_PER_BLOCK) {
      spans.add(span);
      pendingPositions.add(span.startPosition());
      pendingPositions.add(span.endPosition());
    }
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    long position = validated.getPosition();
    recordSums(position - 1);
    Transaction transaction = validated.transaction();
    int flag = validated.verdict().flag().getNumber();
    boolean isFinal = flag >= ValidityFlag.VALID_VALUE && flag < ValidityFlag.DUPLICATE_VALUE;
    if (transaction != null && isFinal) {
      long idPrefix =
          transaction.id().asReadOnlyByteBuffer().getLong()
              >>> (Long.SIZE - IndexSpan.STATUS_PREFIX_BITS);
      statusSum += IndexSpan.hashStatusEntry(idPrefix, position);
      decisionSum += IndexSpan.hashDecision(transaction.id(), flag, position);
    }
  }

  @Override
  public void onFinish(long height) {
    recordSums((height + 1) * StateValue.VERSIONS_PER_BLOCK);
    for (IndexSpan span : spans) {
      if (sumsByPosition.containsKey(span.endPosition())
          && span.entrySum()
              != getSum(span, span.endPosition()) - getSum(span, span.startPosition())) {
        findings.addFailure(
            span.peer(),
            span.startPosition() / StateValue.VERSIONS_PER_BLOCK,
            "the entries of " + span.file() + " differ from the re-validated blocks");
      }
    }
  }

  private void recordSums(long maxPosition) {
    while (!pendingPositions.isEmpty() && pendingPositions.first() <= maxPosition) {
      sumsByPosition.put(pendingPositions.removeFirst(), new Sums(statusSum, decisionSum));
    }
  }

  private long getSum(IndexSpan span, long position) {
    Sums sums = Objects.requireNonNull(sumsByPosition.get(position));
    return span.kind() == IndexSpan.Kind.STATUS ? sums.statusSum() : sums.decisionSum();
  }
}
