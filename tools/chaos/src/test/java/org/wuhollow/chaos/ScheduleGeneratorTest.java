package org.wuhollow.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ScheduleGeneratorTest {
  private static final List<String> PEERS = List.of("a", "b", "c", "d", "e", "f");
  private static final int MAX_FAULTY_ORDERERS = 2;

  private static Schedule generateSchedule(long seed, int roundCount, FaultKind... kinds) {
    return new ScheduleGenerator(seed, List.of(kinds), 7, MAX_FAULTY_ORDERERS, PEERS)
        .generateSchedule(roundCount);
  }

  @Test
  void addsAGatewayFaultToEachRoundAndKeepsTheNodeFaultsOfTheSeed() {
    Supplier<ScheduleGenerator> generator =
        () -> new ScheduleGenerator(1, List.of(FaultKind.values()), 4, 1, List.of("a", "b"));
    Schedule schedule = generator.get().generateScheduleWithGateways(2);
    assertThat(schedule.rounds())
        .map(round -> round.subList(0, round.size() - 1))
        .isEqualTo(generator.get().generateSchedule(2).rounds());
    assertThat(schedule.rounds())
        .map(List::getLast)
        .allMatch(fault -> schedule.gateways().containsAll(fault.targets()))
        .map(Fault::kind)
        .containsExactlyInAnyOrder(FaultKind.KILL, FaultKind.PAUSE);
  }

  @Test
  void seedDeterminesTheSchedule() {
    assertThat(generateSchedule(1, 20, FaultKind.values()))
        .isEqualTo(generateSchedule(1, 20, FaultKind.values()))
        .isNotEqualTo(generateSchedule(2, 20, FaultKind.values()));
  }

  @Test
  void roundsStayWithinTheFaultBudget() {
    LongStream.range(0, 200)
        .mapToObj(seed -> generateSchedule(seed, 20, FaultKind.values()))
        .flatMap(schedule -> schedule.rounds().stream())
        .forEach(
            round -> {
              assertThat(round).flatMap(Fault::targets).doesNotHaveDuplicates();
              List<String> targets =
                  round.stream()
                      .filter(fault -> fault.kind() != FaultKind.RESTART_ALL)
                      .flatMap(fault -> fault.targets().stream())
                      .toList();
              long peerCount = targets.stream().filter(PEERS::contains).count();
              assertThat(peerCount).isLessThanOrEqualTo(PEERS.size() / 2);
              assertThat(targets.size() - peerCount).isLessThanOrEqualTo(MAX_FAULTY_ORDERERS);
            });
  }

  @Test
  void everyKindReachesAnOrderer() {
    assertThat(generateSchedule(3, FaultKind.values().length, FaultKind.values()).rounds())
        .flatMap(round -> round)
        .filteredOn(fault -> fault.targets().getFirst().startsWith("leader"))
        .map(Fault::kind)
        .contains(FaultKind.values());
  }

  @Test
  void restartAloneCoversEveryNode() {
    assertThat(generateSchedule(4, 3, FaultKind.RESTART_ALL).rounds())
        .allSatisfy(round -> assertThat(round).flatMap(Fault::targets).hasSize(7 + PEERS.size()));
  }
}
