package org.wuhollow.system.hotkeys;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.wuhollow.bench.sampling.ZipfSampler;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.contract.IntegerValues;

/** Sends 3% of an open-loop load to 300 Zipf keys, once for each way to update them. */
public final class HotKeyBenchmark {
  private static final int HOT_KEY_COUNT = 300;
  private static final double HOT_FRACTION = 0.03;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private enum Variant {
    WARM_UP("guarded", "add_delta"),
    RETRY("unguarded", "read_and_write"),
    CLAIMS_AND_RETRY("guarded", "read_and_write"),
    DELTAS("guarded", "add_delta");

    final String keyType;
    final String function;

    Variant(String keyType, String function) {
      this.keyType = keyType;
      this.function = function;
    }
  }

  private record Sample(Outcome outcome, long latencyNanos) {
    boolean isCommitted() {
      return outcome instanceof Outcome.Committed;
    }
  }

  private final LedgerClient client;
  private final ClientIdentity identity;
  private final SplittableRandom random = new SplittableRandom(1);

  private HotKeyBenchmark(LedgerClient client, ClientIdentity identity) {
    this.client = client;
    this.identity = identity;
  }

  /** Takes an organization's directory, the operations per second, and the seconds per variant. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    try (LedgerClient client = LedgerClient.open(directory)) {
      var benchmark =
          new HotKeyBenchmark(client, ClientIdentity.load(directory, ClientIdentity.ADMIN_NAME));
      for (Variant variant : Variant.values()) {
        benchmark.runVariant(
            variant, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
      }
    }
  }

  private void runVariant(Variant variant, int rate, int durationS) {
    String prefix = variant.keyType + "/" + client.getOrganizationId() + "/" + variant + "-";
    incrementHotKeys(prefix);
    ZipfSampler ranks = new ZipfSampler(HOT_KEY_COUNT, 0.99);
    List<CompletableFuture<Sample>> hot = new ArrayList<>();
    List<CompletableFuture<Sample>> cold = new ArrayList<>();
    long arrivalNanos = System.nanoTime();
    for (int index = 0; index < rate * durationS; index++) {
      arrivalNanos += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(arrivalNanos - System.nanoTime());
      if (random.nextDouble() < HOT_FRACTION) {
        hot.add(submitCall(variant.function, prefix + ranks.drawRank(random), arrivalNanos));
      } else {
        cold.add(submitCall("read_and_write", prefix + "cold" + index, arrivalNanos));
      }
    }
    List<Sample> samples = hot.stream().map(CompletableFuture::join).toList();
    long committedCount = samples.stream().filter(Sample::isCommitted).count();
    if (incrementHotKeys(prefix) != HOT_KEY_COUNT + committedCount) {
      throw new IllegalStateException("the balances differ from " + committedCount + " commits");
    }
    printFigures(variant, samples, cold.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the sum of the balances before the increment. */
  private long incrementHotKeys(String prefix) {
    return IntStream.range(0, HOT_KEY_COUNT)
        .mapToObj(rank -> client.submit(createOperation("read_and_write", prefix + rank)))
        .toList()
        .stream()
        .map(future -> (Outcome.Committed) future.join())
        .mapToLong(commit -> IntegerValues.decode(commit.returnValue().toByteArray()))
        .sum();
  }

  private CompletableFuture<Sample> submitCall(String function, String key, long arrivalNanos) {
    return client
        .submit(createOperation(function, key).withTimeout(TIMEOUT))
        .thenApply(outcome -> new Sample(outcome, System.nanoTime() - arrivalNanos));
  }

  private Operation createOperation(String function, String key) {
    // An endorser takes an operation with equal arguments for a retry, and lets it pass its claim.
    String id = Long.toString(random.nextLong());
    return Operation.of(identity, BalanceContract.NAME, function, Map.of("key", key, "id", id));
  }

  private static void printFigures(Variant variant, List<Sample> hot, List<Sample> cold) {
    List<Sample> commits = hot.stream().filter(Sample::isCommitted).toList();
    long firstAttemptCount =
        commits.stream().filter(sample -> sample.outcome().orderedAttemptCount() == 1).count();
    long attemptCount =
        hot.stream().mapToLong(sample -> sample.outcome().orderedAttemptCount()).sum();
    System.out.printf(
        "%s: %d hot, %.1f%% committed, %.1f%% by the first ordered attempt,"
            + " %.2f ordered attempts per commit, p99 of commits %d ms (cold keys: %d ms)%n",
        variant,
        hot.size(),
        100.0 * commits.size() / hot.size(),
        100.0 * firstAttemptCount / hot.size(),
        (double) attemptCount / commits.size(),
        computeP99Ms(commits),
        computeP99Ms(cold));
  }

  private static long computeP99Ms(List<Sample> samples) {
    long[] latencies = samples.stream().mapToLong(Sample::latencyNanos).sorted().toArray();
    return Duration.ofNanos(latencies[latencies.length * 99 / 100]).toMillis();
  }
}
