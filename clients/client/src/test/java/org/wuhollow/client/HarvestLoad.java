package org.wuhollow.client;

import static org.wuhollow.client.CpuBoundNetwork.ORGANIZATION_COUNT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.wuhollow.client.internal.engine.DefaultLedgerClient;
import org.wuhollow.core.config.OrganizationSet;

/** Offers the traffic of workloads/harvest-peak.yaml to a {@link CpuBoundNetwork}. */
final class HarvestLoad {
  // Five traders, three shippers, three banks and three warehouses.
  private static final int[] SHARES_PER_MILLE = {
    232, 117, 93, 81, 79, 129, 98, 83, 34, 22, 18, 5, 6, 3
  };
  static final int FIRST_BANK_ID = 9;
  static final int FIRST_WAREHOUSE_ID = 12;

  /** {@code refusal} is the message of a refused operation, or null for a committed one. */
  record Result(int organizationId, long startTimeMs, long latencyMs, String refusal) {
    boolean isCommitted() {
      return refusal == null;
    }
  }

  final CpuBoundNetwork network;
  final SimulatedEventLoop loop;
  AttemptListener listener = AttemptListener.NONE;
  private final SplittableRandom random;
  private final int clientsPerOrganization;
  private final List<LedgerClient> clients = new ArrayList<>();
  private long operationCount;
  private int openCount;

  HarvestLoad(int clientsPerOrganization, int operationWeight, long seed) {
    this.random = new SplittableRandom(seed);
    this.network = new CpuBoundNetwork(operationWeight, random.split());
    this.loop = network.loop;
    this.clientsPerOrganization = clientsPerOrganization;
    for (int index = 0; index < ORGANIZATION_COUNT * clientsPerOrganization; index++) {
      int id = 1 + index / clientsPerOrganization;
      clients.add(
          new DefaultLedgerClient(
              loop,
              Runnable::run,
              network.createConnector(id),
              CpuBoundNetwork.CONFIGURATION,
              "member" + id,
              random.split()));
    }
    clients.stream().map(LedgerClient::connect).toList().forEach(loop::await);
    loop.advanceTime(500);
  }

  static OrganizationSet drawRequiredOrganizations(int creatorId, SplittableRandom random) {
    return OrganizationSet.of(
        creatorId,
        FIRST_WAREHOUSE_ID + random.nextInt(3),
        random.nextDouble() < 0.4 ? FIRST_BANK_ID + random.nextInt(3) : creatorId,
        random.nextDouble() < 0.6 ? drawOrganization(FIRST_BANK_ID - 1, random) : creatorId);
  }

  /** Returns 0 for no results. */
  static long computePercentileMs(Stream<Result> results, int percent) {
    long[] latenciesMs = results.mapToLong(Result::latencyMs).sorted().toArray();
    return latenciesMs.length == 0 ? 0 : latenciesMs[(latenciesMs.length - 1) * percent / 100];
  }

  /** Sends Poisson arrivals. The list is complete after {@link #awaitResults}. */
  List<Result> offerLoad(int ratePerSecond, int durationS) {
    List<Result> results = new ArrayList<>();
    long originMs = loop.getTimeMs();
    double meanGapMs = 1_000.0 * network.operationWeight / ratePerSecond;
    for (double timeMs = 0;
        timeMs < durationS * 1_000;
        timeMs += random.nextExponential() * meanGapMs) {
      loop.advanceTime(originMs + (long) timeMs - loop.getTimeMs());
      submitOperation(originMs, results);
    }
    return results;
  }

  void awaitResults() {
    while (openCount > 0) {
      loop.advanceTime(100);
    }
  }

  private static int drawOrganization(int maxId, SplittableRandom random) {
    int id = 0;
    for (int rest = random.nextInt(Arrays.stream(SHARES_PER_MILLE, 0, maxId).sum()); rest >= 0; ) {
      rest -= SHARES_PER_MILLE[id++];
    }
    return id;
  }

  private void submitOperation(long originMs, List<Result> results) {
    int id = drawOrganization(ORGANIZATION_COUNT, random);
    long startTimeMs = loop.getTimeMs();
    openCount++;
    var _ =
        clients
            .get((id - 1) * clientsPerOrganization + random.nextInt(clientsPerOrganization))
            .submit(
                FakeNetwork.createIncrement(Long.toString(operationCount++)).withListener(listener))
            .thenAccept(
                outcome -> {
                  openCount--;
                  String refusal =
                      switch (outcome) {
                        case Outcome.Committed _ -> null;
                        case Outcome.Refused refused -> refused.message();
                        default -> outcome.toString();
                      };
                  results.add(
                      new Result(
                          id, startTimeMs - originMs, loop.getTimeMs() - startTimeMs, refusal));
                });
  }
}
