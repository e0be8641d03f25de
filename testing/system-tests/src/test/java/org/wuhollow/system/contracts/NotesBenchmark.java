package org.wuhollow.system.contracts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;

/** Times {@code add_note} of examples/notes in a closed loop, whether installed or bundled. */
public final class NotesBenchmark {
  private NotesBenchmark() {}

  /** Takes an organization's directory, the seconds per phase, and each phase's concurrency. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    ClientIdentity identity = ClientIdentity.load(directory, ClientIdentity.ADMIN_NAME);
    try (LedgerClient client = LedgerClient.open(directory)) {
      for (int index = 2; index < arguments.length; index++) {
        runPhase(
            client, identity, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[index]));
      }
    }
  }

  private static void runPhase(
      LedgerClient client, ClientIdentity identity, int durationS, int concurrency)
      throws InterruptedException {
    Semaphore permits = new Semaphore(concurrency);
    Histogram latenciesUs = new ConcurrentHistogram(3);
    AtomicLong failureCount = new AtomicLong();
    long startNanos = System.nanoTime();
    for (long index = 0; System.nanoTime() - startNanos < durationS * 1_000_000_000L; index++) {
      permits.acquire();
      long submitNanos = System.nanoTime();
      var arguments = Map.of("id", startNanos + "-" + index, "text", "Bin 4 is full");
      var _ =
          client
              .submit(Operation.of(identity, "notes", "add_note", arguments))
              .whenComplete(
                  (outcome, _) -> {
                    if (outcome instanceof Outcome.Committed) {
                      latenciesUs.recordValue((System.nanoTime() - submitNanos) / 1000);
                    } else {
                      failureCount.incrementAndGet();
                    }
                    permits.release();
                  });
    }
    permits.acquire(concurrency);
    System.out.printf(
        "concurrency %d: %.0f tx/s, p50 %.1f ms, p99 %.1f ms, %d failed%n",
        concurrency,
        latenciesUs.getTotalCount() * 1e9 / (System.nanoTime() - startNanos),
        latenciesUs.getValueAtPercentile(50) / 1e3,
        latenciesUs.getValueAtPercentile(99) / 1e3,
        failureCount.get());
  }
}
