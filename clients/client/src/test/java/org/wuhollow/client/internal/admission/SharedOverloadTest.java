package org.wuhollow.client.internal.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.SimulatedEventLoop;
import org.wuhollow.core.rate.DecayingRate;

/** The admission of 14 organizations' clients in front of one validator of fixed capacity. */
class SharedOverloadTest {
  private static final int ORGANIZATION_COUNT = 14;
  private static final int CAPACITY_PER_MS = 100;
  private static final double OVERLOAD_FACTOR = 1.5;
  private static final int DURATION_MS = 30_000;
  private static final int WINDOW_MS = 5_000;
  // Other organizations' endorsements, which the limit does not see.
  private static final long ENDORSEMENT_MS = 100;

  private record Request(
      Client client, long arrivalTimeMs, long admissionTimeMs, int inFlightCount) {}

  private final SimulatedEventLoop loop = new SimulatedEventLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Queue<Request> validatorQueue = new ArrayDeque<>();
  private final int[] commitCountsByWindow = new int[DURATION_MS / WINDOW_MS];
  private final int[] lateCountsByWindow = new int[DURATION_MS / WINDOW_MS];
  private final DecayingRate networkRate = new DecayingRate(1_500);
  private long maxRefusalLatencyMs;

  private final class Member {
    final double offeredPerMs;
    final List<Client> clients;
    final DecayingRate commitRate = new DecayingRate(1_500);
    int offeredCount;
    int refusedCount;

    Member(double offeredPerMs, int clientCount) {
      this.offeredPerMs = offeredPerMs;
      this.clients = Stream.generate(() -> new Client(this)).limit(clientCount).toList();
    }

    void offerLoad() {
      long nowMs = loop.getTimeMs();
      double share =
          ORGANIZATION_COUNT * commitRate.getPerSecond(nowMs) / networkRate.getPerSecond(nowMs);
      long targetMs = GradientLimit.computeTargetMs((int) Math.max(0, 100 * (1 - share)));
      for (int count = (int) (offeredPerMs + random.nextDouble()); count > 0; count--) {
        Client client = clients.get(random.nextInt(clients.size()));
        client.limit.setClientCount(clients.size());
        client.limit.setTargetMs(targetMs);
        client.queue.addItem(nowMs);
        offeredCount++;
      }
    }
  }

  private final class Client {
    final Member member;
    final GradientLimit limit = new GradientLimit();
    final AdmissionQueue<Long> queue =
        new AdmissionQueue<>(loop, limit, this::admitRequest, this::refuseRequest, _ -> false);

    Client(Member member) {
      this.member = member;
    }

    void admitRequest(long arrivalTimeMs) {
      validatorQueue.add(new Request(this, arrivalTimeMs, loop.getTimeMs(), limit.acquire(1)));
    }

    void refuseRequest(long arrivalTimeMs) {
      member.refusedCount++;
      maxRefusalLatencyMs = Math.max(maxRefusalLatencyMs, loop.getTimeMs() - arrivalTimeMs);
    }

    void completeRequest(Request request) {
      long nowMs = loop.getTimeMs();
      int window = (int) (nowMs / WINDOW_MS);
      commitCountsByWindow[window]++;
      lateCountsByWindow[window] +=
          nowMs - request.arrivalTimeMs() + ENDORSEMENT_MS > 2_000 ? 1 : 0;
      member.commitRate.add(1, nowMs);
      networkRate.add(1, nowMs);
      limit.release(1);
      limit.recordCompletions(1, request.inFlightCount(), nowMs - request.admissionTimeMs(), nowMs);
      queue.serveWaiters();
    }
  }

  /** A cold validator starts at {@code initialSpeed} and reaches its capacity after 10 s. */
  @ParameterizedTest
  @CsvSource({"1, 0.5, 1", "1, 1.5, 1", "72, 0.5, 1", "72, 1.5, 1", "1, 0.5, 0.5", "72, 0.5, 0.5"})
  void keepsGoodputLatencyAndFairness(int clientsPerMember, double skew, double initialSpeed) {
    double[] weights =
        IntStream.rangeClosed(1, ORGANIZATION_COUNT)
            .mapToDouble(rank -> Math.pow(rank, -skew))
            .toArray();
    double offeredPerWeight = OVERLOAD_FACTOR * CAPACITY_PER_MS / Arrays.stream(weights).sum();
    List<Member> members =
        Arrays.stream(weights)
            .mapToObj(weight -> new Member(weight * offeredPerWeight, clientsPerMember))
            .toList();
    long totalCapacity = 0;
    for (long nowMs = 0; nowMs < DURATION_MS; nowMs++) {
      members.forEach(Member::offerLoad);
      int capacity =
          (int) (CAPACITY_PER_MS * Math.min(1, initialSpeed + (1 - initialSpeed) * nowMs / 10_000));
      totalCapacity += capacity;
      validateRequests(capacity);
      loop.advanceTime(1);
    }

    assertThat((double) Arrays.stream(commitCountsByWindow).sum())
        .isGreaterThan(0.95 * totalCapacity);
    for (int window = 0; window < commitCountsByWindow.length; window++) {
      assertThat(lateCountsByWindow[window]).isLessThan(commitCountsByWindow[window] / 100);
    }
    assertThat(maxRefusalLatencyMs).isBetween(1L, 1_000L);
    assertThat(members)
        .filteredOn(
            member ->
                member.offeredPerMs < 0.9 * CAPACITY_PER_MS * initialSpeed / ORGANIZATION_COUNT)
        .allMatch(member -> member.refusedCount <= member.offeredCount / 100);
  }

  /** Ordering takes 300 ms. */
  private void validateRequests(int maxCount) {
    for (int count = 0; count < maxCount && !validatorQueue.isEmpty(); count++) {
      if (validatorQueue.element().admissionTimeMs() > loop.getTimeMs() - 300) {
        return;
      }
      Request request = validatorQueue.remove();
      request.client().completeRequest(request);
    }
  }
}
