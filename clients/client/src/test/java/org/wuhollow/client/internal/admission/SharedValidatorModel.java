package org.wuhollow.client.internal.admission;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.client.SimulatedEventLoop;
import org.wuhollow.core.rate.DecayingRate;

/** The admission of 14 organizations' clients in front of one ordering delay and one validator. */
final class SharedValidatorModel {
  static final int ORGANIZATION_COUNT = 14;
  // Other organizations' endorsements, which the limit does not see.
  private static final long ENDORSEMENT_MS = 100;
  private static final long LATE_COMMIT_MS = 2_000;

  /** What ended in one period. */
  static final class Tally {
    int offeredCount;
    int refusedCount;
    int commitCount;
    int lateCount;
    long capacity;
    long latencySumMs;
    long maxLatencyMs;
    long maxRefusalLatencyMs;
  }

  private record Request(
      Client client, long arrivalTimeMs, long admissionTimeMs, int inFlightCount) {}

  /** Two operations of one millisecond are different items. */
  private record Arrival(long timeMs, int number) {}

  final List<Member> members;
  double offeredPerMs;
  int capacityPerMs;
  long orderingDelayMs = 300;
  // A peer reports the age of its backlog. A link reports nothing.
  boolean isQueueReported;

  private final SimulatedEventLoop loop = new SimulatedEventLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Request> validatorQueue = new ArrayDeque<>();
  private final DecayingRate networkRate = new DecayingRate(1_500);
  private Tally tally = new Tally();

  final class Member {
    final double share;
    int offeredCount;
    int refusedCount;
    private final List<Client> clients;
    private final DecayingRate commitRate = new DecayingRate(1_500);

    Member(double share, int clientCount) {
      this.share = share;
      this.clients = Stream.generate(() -> new Client(this)).limit(clientCount).toList();
    }

    private void offerLoad() {
      long nowMs = loop.getTimeMs();
      double equalShareRatio =
          ORGANIZATION_COUNT * commitRate.getPerSecond(nowMs) / networkRate.getPerSecond(nowMs);
      int deficitPercent = (int) Math.max(0, 100 * (1 - equalShareRatio));
      for (int count = (int) (share * offeredPerMs + random.nextDouble()); count > 0; count--) {
        Client client = clients.get(random.nextInt(clients.size()));
        client.limit.setClientCount(clients.size());
        client.limit.setShareDeficit(deficitPercent);
        client.queue.addItem(new Arrival(nowMs, offeredCount++));
        tally.offeredCount++;
      }
    }
  }

  private final class Client {
    final Member member;
    final GradientLimit limit =
        new GradientLimit(loop, SharedValidatorModel.this::getReportedQueueMs);
    final AdmissionQueue<Arrival> queue =
        new AdmissionQueue<>(
            loop,
            limit,
            () -> 0,
            this::admitRequest,
            this::admitRequest,
            this::refuseRequest,
            _ -> false);

    Client(Member member) {
      this.member = member;
    }

    void admitRequest(Arrival arrival) {
      validatorQueue.add(new Request(this, arrival.timeMs(), loop.getTimeMs(), limit.acquire(1)));
    }

    void refuseRequest(Arrival arrival) {
      member.refusedCount++;
      tally.refusedCount++;
      tally.maxRefusalLatencyMs =
          Math.max(tally.maxRefusalLatencyMs, loop.getTimeMs() - arrival.timeMs());
    }

    void completeRequest(Request request) {
      long nowMs = loop.getTimeMs();
      long latencyMs = nowMs - request.arrivalTimeMs() + ENDORSEMENT_MS;
      tally.commitCount++;
      tally.lateCount += latencyMs > LATE_COMMIT_MS ? 1 : 0;
      tally.latencySumMs += latencyMs;
      tally.maxLatencyMs = Math.max(tally.maxLatencyMs, latencyMs);
      member.commitRate.add(1, nowMs);
      networkRate.add(1, nowMs);
      limit.release(1);
      limit.recordCompletions(1, request.inFlightCount(), nowMs - request.admissionTimeMs());
      queue.serveWaiters();
    }
  }

  /** The member of rank r offers a share of the load that is proportional to r^-skew. */
  SharedValidatorModel(int clientsPerMember, double skew) {
    double[] weights =
        IntStream.rangeClosed(1, ORGANIZATION_COUNT)
            .mapToDouble(rank -> Math.pow(rank, -skew))
            .toArray();
    double weightSum = Arrays.stream(weights).sum();
    members =
        Arrays.stream(weights)
            .mapToObj(weight -> new Member(weight / weightSum, clientsPerMember))
            .toList();
  }

  long getTimeMs() {
    return loop.getTimeMs();
  }

  Tally runFor(long durationMs) {
    return runFor(durationMs, () -> {});
  }

  /** Runs {@code scenarioStep} before each millisecond. */
  Tally runFor(long durationMs, Runnable scenarioStep) {
    tally = new Tally();
    for (long stepCount = 0; stepCount < durationMs; stepCount++) {
      scenarioStep.run();
      members.forEach(Member::offerLoad);
      tally.capacity += capacityPerMs;
      validateRequests();
      loop.advanceTime(1);
    }
    return tally;
  }

  private long getReportedQueueMs() {
    return validatorQueue.isEmpty() || !isQueueReported
        ? 0
        : Math.max(
            0, loop.getTimeMs() - orderingDelayMs - validatorQueue.element().admissionTimeMs());
  }

  private void validateRequests() {
    for (int count = 0; count < capacityPerMs && !validatorQueue.isEmpty(); count++) {
      if (validatorQueue.element().admissionTimeMs() > loop.getTimeMs() - orderingDelayMs) {
        return;
      }
      Request request = validatorQueue.remove();
      request.client().completeRequest(request);
    }
  }
}
