package org.wuhollow.peer.benchmark;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.ledger.CommitListener;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.TransactionStatus;

/** Samples transactions uniformly as they commit, and later times reads of their keys and IDs. */
final class ReadProbe implements CommitListener {
  private static final int SAMPLE_COUNT = 4096;
  private static final long MAX_NANOS_PER_PHASE = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Above every state key. */
  private static final ByteString END_KEY = StateKeys.createUpperBound(0xff);

  private record Sample(Hash id, long expiryHeight, ByteString stateKey) {}

  private final List<Sample> samples = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long candidateCount;

  @Override
  public synchronized void onBlockCommitted(CommittedBlock block) {
    for (int i = 0; i < block.transactions().size(); i += 64) {
      CommittedTransaction transaction = block.transactions().get(i);
      TransactionResult result = transaction.result();
      if (result == null || result.keys().isEmpty()) {
        continue;
      }
      var sample =
          new Sample(
              transaction.id(),
              transaction.proposal().expiryHeight(),
              result.keys().getLast().stateKey());
      long index = random.nextLong(++candidateCount);
      if (samples.size() < SAMPLE_COUNT) {
        samples.add(sample);
      } else if (index < SAMPLE_COUNT) {
        samples.set((int) index, sample);
      }
    }
  }

  synchronized ValidationReport.ReadLatencies measureReads(LedgerView ledger) {
    try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
      return new ValidationReport.ReadLatencies(
          measureMeanUs(sample -> snapshot.get(sample.stateKey())),
          measureMeanUs(sample -> snapshot.scan(sample.stateKey(), END_KEY, 10)),
          measureMeanUs(sample -> snapshot.scan(sample.stateKey(), END_KEY, 1000)),
          measureMeanUs(sample -> requireDecided(ledger, sample)));
    }
  }

  private static void requireDecided(LedgerView ledger, Sample sample) {
    TransactionStatus status =
        ledger.getTransactionStatus(sample.id(), sample.expiryHeight(), ledger.getHeight());
    if (status.getState() != TransactionStatus.State.DECIDED) {
      throw new IllegalStateException(
          "committed transaction " + sample.id() + " has the status " + status.getState());
    }
  }

  /** Warms the code up on one half of the samples and times the other, so no cache helps. */
  private double measureMeanUs(Consumer<Sample> read) {
    int middle = samples.size() / 2;
    timeReads(samples.subList(0, middle), read);
    return timeReads(samples.subList(middle, samples.size()), read);
  }

  private static double timeReads(List<Sample> part, Consumer<Sample> read) {
    long startNanos = System.nanoTime();
    int count = 0;
    while (count < part.size() && System.nanoTime() - startNanos < MAX_NANOS_PER_PHASE) {
      read.accept(part.get(count++));
    }
    return count == 0 ? 0 : (System.nanoTime() - startNanos) / 1e3 / count;
  }
}
