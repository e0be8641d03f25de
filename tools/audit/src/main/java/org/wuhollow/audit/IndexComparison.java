package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/** Compares the peers' status and duplicate indexes with the final verdicts of the replay. */
final class IndexComparison implements AuditObserver {
  /** The sums of the entries' hashes between two adjacent boundaries of spans. */
  private static final class Sums {
    long statusSum;
    long decisionSum;
    final LongSummaryStatistics expiryHeights = new LongSummaryStatistics();
  }

  private final Findings findings;
  private final List<IndexSpan> spans = new ArrayList<>();

  /** Needs no order of the transactions: a block's rejections are final only at its end. */
  private final NavigableMap<Long, Sums> sumsByEndPosition = new TreeMap<>();

  IndexComparison(Findings findings) {
    this.findings = findings;
  }

  /** Call this before the first block. Ignores a span that begins below the replay's start. */
  void addSpan(IndexSpan span, long startHeight) {
    if (span.startPosition() >= (startHeight + 1) * StateValue.VERSIONS_PER_BLOCK) {
      spans.add(span);
      sumsByEndPosition.put(span.startPosition(), new Sums());
      sumsByEndPosition.put(span.endPosition(), new Sums());
    }
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    long position = validated.getPosition();
    Map.Entry<Long, Sums> interval = sumsByEndPosition.ceilingEntry(position);
    Transaction transaction = validated.transaction();
    int flag = validated.verdict().flag().getNumber();
    boolean isFinal = flag >= ValidityFlag.VALID_VALUE && flag < ValidityFlag.DUPLICATE_VALUE;
    if (interval != null && transaction != null && isFinal) {
      long idPrefix =
          transaction.id().asReadOnlyByteBuffer().getLong()
              >>> (Long.SIZE - IndexSpan.STATUS_PREFIX_BITS);
      interval.getValue().statusSum += IndexSpan.hashStatusEntry(idPrefix, position);
      Proposal proposal = transaction.proposal();
      ByteString reference =
          validated.verdict().isOutcome() && proposal.checkedHeight() >= 0
              ? IndexSpan.encodeReference(proposal)
              : IndexSpan.NO_REFERENCE;
      interval.getValue().decisionSum +=
          IndexSpan.hashDecision(
              new DecisionTables.Keys(transaction.id(), reference),
              flag,
              Math.max(0, validated.verdict().subject()),
              position);
      interval.getValue().expiryHeights.accept(proposal.expiryHeight());
    }
  }

  @Override
  public void onFinish(long height) {
    for (IndexSpan span : spans) {
      if (span.endPosition() <= (height + 1) * StateValue.VERSIONS_PER_BLOCK
          && !matchesReplay(span)) {
        findings.addFailure(
            span.peer(),
            span.startPosition() / StateValue.VERSIONS_PER_BLOCK,
            "the entries of " + span.file() + " differ from the re-validated blocks");
      }
    }
  }

  private boolean matchesReplay(IndexSpan span) {
    List<Sums> intervals =
        sumsByEndPosition.tailMap(span.startPosition(), false).entrySet().stream()
            .takeWhile(entry -> entry.getKey() <= span.endPosition())
            .map(Map.Entry::getValue)
            .toList();
    long expectedSum =
        intervals.stream()
            .mapToLong(
                sums -> span.kind() == IndexSpan.Kind.STATUS ? sums.statusSum : sums.decisionSum)
            .sum();
    return span.entrySum() == expectedSum
        && intervals.stream()
            .allMatch(
                sums ->
                    sums.expiryHeights.getMin() >= span.minExpiryHeight()
                        && sums.expiryHeights.getMax() <= span.maxExpiryHeight());
  }
}
