package org.wuhollow.system.hotkeys;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.node.ClusterDirectory;

/** Withdraws from one account in an open loop, until it is empty and beyond, and checks the sum. */
public final class HotAccountBenchmark {
  private static final String BANK = "bank1";
  private static final String OWNER = "trader1";
  private static final List<String> BANK_PEERS = List.of("bank1-peer1", "bank1-peer2");
  private static final Duration SAMPLE_DURATION = Duration.ofMillis(300);
  private static final Pattern ENDORSED_COUNT =
      Pattern.compile("^wuhollow_session_endorsed_total (\\S+)$", Pattern.MULTILINE);
  private static final int MAX_KILL_JITTER_MS = 700;
  private static final int MAX_CENTS = 199;

  /** The account covers this share of the debits, so the last ones are rejected. */
  private static final double FUNDED_FRACTION = 0.9;

  private record Sample(long cents, Outcome outcome, long latencyNanos) {}

  private record Member(LedgerClient client, ClientIdentity admin) {
    static Member open(ClusterDirectory directory, String name) throws IOException {
      Path path = directory.getOrganizationPath(name);
      return new Member(
          LedgerClient.open(path), ClientIdentity.load(path, ClientIdentity.ADMIN_NAME));
    }

    Outcome.Committed commitCall(String function, Map<String, String> arguments) {
      return (Outcome.Committed)
          client.submit(Operation.of(admin, "grain", function, arguments)).join();
    }
  }

  private final Member bank;
  private final Member owner;
  private final SplittableRandom random = new SplittableRandom();

  private HotAccountBenchmark(Member bank, Member owner) {
    this.bank = bank;
    this.owner = owner;
  }

  /** Takes a cluster's directory, the debits per second, the seconds per run, and the run count. */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    var directory = new ClusterDirectory(Path.of(arguments[0]));
    int rate = Integer.parseInt(arguments[1]);
    int durationS = Integer.parseInt(arguments[2]);
    var cluster = new LocalCluster(directory);
    var benchmark =
        new HotAccountBenchmark(Member.open(directory, BANK), Member.open(directory, OWNER));
    try (var _ = benchmark.bank.client();
        var _ = benchmark.owner.client()) {
      benchmark.drainAccount("warm-up", rate / 4, durationS, () -> false);
      benchmark.drainAccount("warm-up", rate, durationS, () -> false);
      benchmark.drainAccount("no fault", rate, durationS, () -> false);
      for (int run = 0; run < Integer.parseInt(arguments[3]); run++) {
        cluster.startNodes(BANK_PEERS);
        cluster.waitUntilReady(BANK_PEERS, Duration.ofMinutes(5), _ -> {});
        benchmark.drainAccount(
            "kill",
            rate,
            durationS,
            () -> {
              Thread.sleep(Duration.ofSeconds(durationS).dividedBy(2).minus(SAMPLE_DURATION));
              // The number of conflicts depends on the kill's time within a block interval.
              Thread.sleep(ThreadLocalRandom.current().nextInt(MAX_KILL_JITTER_MS));
              cluster.killNodes(List.of(findReservingPeer(cluster)));
              return true;
            });
      }
    }
  }

  /** Returns the bank's peer that endorses most within {@link #SAMPLE_DURATION}. */
  private static String findReservingPeer(LocalCluster cluster)
      throws IOException, InterruptedException {
    List<NodeReport> peers = cluster.fetchStatus(BANK_PEERS);
    Map<String, Double> countsByName = new HashMap<>();
    for (NodeReport peer : peers) {
      countsByName.put(peer.name(), -fetchEndorsedCount(peer));
    }
    Thread.sleep(SAMPLE_DURATION);
    for (NodeReport peer : peers) {
      countsByName.merge(peer.name(), fetchEndorsedCount(peer), Double::sum);
    }
    return Collections.max(countsByName.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private static double fetchEndorsedCount(NodeReport peer) throws IOException {
    try (InputStream metrics = URI.create(peer.metricsUrl()).toURL().openStream()) {
      String text = new String(metrics.readAllBytes(), StandardCharsets.UTF_8);
      return Double.parseDouble(
          ENDORSED_COUNT.matcher(text).results().findFirst().orElseThrow().group(1));
    }
  }

  private void drainAccount(String label, int rate, int durationS, Callable<Boolean> fault)
      throws IOException, InterruptedException, ExecutionException {
    String account = "hot" + random.nextInt(1 << 30);
    long[] amounts = random.longs((long) rate * durationS, 1, MAX_CENTS + 1).toArray();
    long depositCents = (long) (FUNDED_FRACTION * amounts.length * (MAX_CENTS + 1) / 2);
    bank.commitCall("open_account", Map.of("owner", OWNER, "account", account));
    long depositHeight =
        bank.commitCall(
                "deposit_cash",
                Map.of("owner", OWNER, "account", account, "amount", formatCents(depositCents)))
            .height();
    var faultTask = new FutureTask<>(fault);
    Thread.startVirtualThread(faultTask);
    List<CompletableFuture<Sample>> futures = new ArrayList<>();
    long arrivalNanos = System.nanoTime();
    for (long cents : amounts) {
      arrivalNanos += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(arrivalNanos - System.nanoTime());
      long startNanos = arrivalNanos;
      Operation withdrawal =
          Operation.of(
                  owner.admin(),
                  "grain",
                  "withdraw_cash",
                  Map.of("bank", BANK, "account", account, "amount", formatCents(cents)))
              .withReference(account + "-" + futures.size())
              .withMinHeight(depositHeight);
      futures.add(
          owner
              .client()
              .submit(withdrawal)
              .thenApply(outcome -> new Sample(cents, outcome, System.nanoTime() - startNanos)));
    }
    List<Sample> samples = futures.stream().map(CompletableFuture::join).toList();
    boolean hasKilledPeer = faultTask.get();
    printFigures(label, rate, samples, checkBalance(account, depositCents, samples));
    if (hasKilledPeer
        && samples.stream().noneMatch(sample -> sample.outcome().orderedAttemptCount() > 1)) {
      throw new IllegalStateException(
          "no debit conflicted, so the killed peer held no reservation");
    }
  }

  /** Returns the balance in cents. Throws unless it explains every commit and rejection. */
  private long checkBalance(String account, long depositCents, List<Sample> samples)
      throws IOException {
    Query query =
        Query.of(
            owner.admin(),
            "grain",
            "get_account",
            Map.of("bank", BANK, "owner", OWNER, "account", account));
    String json = owner.client().evaluate(query).join().getText();
    long balanceCents =
        new BigDecimal(new ObjectMapper().readTree(json).required("balance").asText())
            .movePointRight(2)
            .longValueExact();
    long paidCents =
        samples.stream().filter(HotAccountBenchmark::isCommitted).mapToLong(Sample::cents).sum();
    if (balanceCents < 0
        || balanceCents != depositCents - paidCents
        || samples.stream()
            .anyMatch(sample -> isRejected(sample) && sample.cents() <= balanceCents)) {
      throw new IllegalStateException(
          "a deposit of " + depositCents + " and debits of " + paidCents + " cents left " + json);
    }
    return balanceCents;
  }

  private static void printFigures(
      String label, int rate, List<Sample> samples, long balanceCents) {
    long[] latenciesMs =
        samples.stream().mapToLong(sample -> sample.latencyNanos() / 1_000_000).sorted().toArray();
    long committedCount = samples.stream().filter(HotAccountBenchmark::isCommitted).count();
    long rejectedCount = samples.stream().filter(HotAccountBenchmark::isRejected).count();
    System.out.printf(
        "%s at %d/s: %d committed, %d rejected, %d unsettled, %d cents left, %.3f ordered attempts,"
            + " p50 %d ms, p99 %d ms, max %d ms%n",
        label,
        rate,
        committedCount,
        rejectedCount,
        samples.size() - committedCount - rejectedCount,
        balanceCents,
        samples.stream()
            .mapToInt(sample -> sample.outcome().orderedAttemptCount())
            .average()
            .orElseThrow(),
        latenciesMs[latenciesMs.length / 2],
        latenciesMs[(int) (latenciesMs.length * 0.99)],
        latenciesMs[latenciesMs.length - 1]);
  }

  private static boolean isCommitted(Sample sample) {
    return sample.outcome() instanceof Outcome.Committed
        || sample.outcome() instanceof Outcome.AlreadyCommitted;
  }

  private static boolean isRejected(Sample sample) {
    return sample.outcome() instanceof Outcome.Rejected;
  }

  private static String formatCents(long cents) {
    return BigDecimal.valueOf(cents, 2).toPlainString();
  }
}
