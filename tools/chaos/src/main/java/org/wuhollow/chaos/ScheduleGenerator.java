package org.wuhollow.chaos;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws a schedule from a seed. A round affects at most {@code maxFaultyOrderers} orderers and half
 * of the peers, unless it restarts all nodes. Each role gets every kind before any kind repeats.
 */
public final class ScheduleGenerator {
  private static final long MAX_START_MS = 2_000;
  private static final long MIN_DURATION_MS = 500;

  /** Longer than the transport's silence timeouts, so that both sides of those occur. */
  private static final long MAX_DURATION_MS = 12_000;

  private static final List<Long> CLOCK_OFFSETS_MS =
      List.of(-3_600_000L, -240_000L, -2_000L, 2_000L, 240_000L, 3_600_000L);

  private static final List<String> GATEWAYS = List.of("gateway1", "gateway2");

  private final Random random;
  private final Set<FaultKind> kinds;
  private final List<String> orderers;
  private final List<String> peers;
  private final int maxFaultyOrderers;
  private final Deque<FaultKind> ordererKinds = new ArrayDeque<>();
  private final Deque<FaultKind> peerKinds = new ArrayDeque<>();

  public ScheduleGenerator(
      long seed,
      Collection<FaultKind> kinds,
      int ordererCount,
      int maxFaultyOrderers,
      List<String> peers) {
    // The first values of java.util.Random are alike for consecutive seeds.
    this.random = new Random(Long.reverse(seed * 0x9e3779b97f4a7c15L));
    this.kinds = EnumSet.copyOf(kinds);
    this.orderers = IntStream.range(0, ordererCount).mapToObj(Fault::formatOrdererTarget).toList();
    this.peers = peers.stream().sorted().toList();
    this.maxFaultyOrderers = maxFaultyOrderers;
  }

  public Schedule generateSchedule(int roundCount) {
    return new Schedule(Stream.generate(this::generateRound).limit(roundCount).toList());
  }

  /** Each round also kills or pauses one of two gateways, if those kinds are selected. */
  public Schedule generateScheduleWithGateways(int roundCount) {
    Set<FaultKind> gatewayKinds = EnumSet.of(FaultKind.KILL, FaultKind.PAUSE);
    gatewayKinds.retainAll(kinds);
    Deque<FaultKind> remainingKinds = new ArrayDeque<>();
    List<List<Fault>> rounds = new ArrayList<>();
    for (List<Fault> nodeFaults : generateSchedule(roundCount).rounds()) {
      rounds.add(new ArrayList<>(nodeFaults));
      if (!gatewayKinds.isEmpty()) {
        String target = GATEWAYS.get(random.nextInt(GATEWAYS.size()));
        rounds
            .getLast()
            .add(generateFault(drawKind(remainingKinds, gatewayKinds), List.of(target)));
      }
    }
    return new Schedule(rounds, GATEWAYS);
  }

  private List<Fault> generateRound() {
    Deque<String> freeOrderers = shuffleElements(orderers);
    if (random.nextInt(3) == 0) {
      freeOrderers.remove(orderers.getFirst());
      freeOrderers.addFirst(orderers.getFirst());
    }
    Deque<String> freePeers = shuffleElements(peers);
    int peerBudget = Math.max(1, peers.size() / 2);
    List<Fault> faults = new ArrayList<>();
    for (int count = 0; count < maxFaultyOrderers; count++) {
      FaultKind kind = drawKind(ordererKinds, kinds);
      if (kind == FaultKind.RESTART_ALL) {
        return generateRestart(faults, freeOrderers, freePeers);
      }
      List<String> targets = new ArrayList<>(List.of(freeOrderers.remove()));
      if (kind == FaultKind.PARTITION && peerBudget > 0 && random.nextBoolean()) {
        // This peer still hears an orderer, but no quorum.
        targets.add(freePeers.remove());
        peerBudget--;
      }
      faults.add(generateFault(kind, targets));
    }
    Set<FaultKind> singleNodeKinds = EnumSet.copyOf(kinds);
    singleNodeKinds.remove(FaultKind.RESTART_ALL);
    if (singleNodeKinds.isEmpty()) {
      return generateRestart(faults, freeOrderers, freePeers);
    }
    for (int count = Math.min(peerBudget, 1 + random.nextInt(3)); count > 0; count--) {
      faults.add(generateFault(drawKind(peerKinds, singleNodeKinds), List.of(freePeers.remove())));
    }
    return faults;
  }

  /** One orderer may return from the restart with an old or empty disk. */
  private List<Fault> generateRestart(
      List<Fault> earlierFaults, Deque<String> freeOrderers, Deque<String> freePeers) {
    List<Fault> faults = new ArrayList<>(earlierFaults);
    FaultKind diskKind = random.nextBoolean() ? FaultKind.OLD_DISK : FaultKind.EMPTY_DISK;
    if (maxFaultyOrderers > 0 && kinds.contains(diskKind) && random.nextBoolean()) {
      faults.add(new Fault(diskKind, List.of(freeOrderers.remove()), 0, MAX_START_MS, 0));
    }
    List<String> targets =
        Stream.concat(freeOrderers.stream().sorted(), freePeers.stream().sorted()).toList();
    faults.add(generateFault(FaultKind.RESTART_ALL, targets));
    return faults;
  }

  private Fault generateFault(FaultKind kind, List<String> targets) {
    long parameter =
        switch (kind) {
          case CLOCK_SKEW -> CLOCK_OFFSETS_MS.get(random.nextInt(CLOCK_OFFSETS_MS.size()));
          case SLOW_DISK -> 25L << random.nextInt(8);
          case FULL_DISK -> random.nextInt(64, 4_096);
          case POWER_LOSS, DAMAGED_FILE, RESTART_ALL -> random.nextInt(1_000_000);
          default -> 0;
        };
    long maxDurationMs =
        switch (kind) {
          case KILL, POWER_LOSS, EMPTY_DISK, DAMAGED_FILE, RESTART_ALL -> MAX_DURATION_MS / 4;
          default -> MAX_DURATION_MS;
        };
    return new Fault(
        kind,
        targets,
        random.nextLong(MAX_START_MS),
        random.nextLong(MIN_DURATION_MS, maxDurationMs),
        parameter);
  }

  private FaultKind drawKind(Deque<FaultKind> remainingKinds, Set<FaultKind> allKinds) {
    if (remainingKinds.isEmpty()) {
      remainingKinds.addAll(shuffleElements(allKinds));
    }
    return remainingKinds.remove();
  }

  private <T> Deque<T> shuffleElements(Collection<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return new ArrayDeque<>(shuffled);
  }
}
