package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.chaos.ChaosNetwork;
import org.wuhollow.chaos.ChaosReport;
import org.wuhollow.chaos.ChaosRun;
import org.wuhollow.chaos.Fault;
import org.wuhollow.chaos.FaultKind;
import org.wuhollow.chaos.Schedule;
import org.wuhollow.node.generator.NetworkSpecification;

/**
 * Damaged files, full disks and power losses on real peers and orderers under load, with the real
 * state store and small segments. {@link ChaosRun} checks every exit, answer and ledger.
 */
final class StorageFaultTest {
  private static final List<String> ORDERER_DIRECTORIES =
      List.of("consensus", "consensus", "payloads", "headers", "configurations");
  private static final List<String> PEER_DIRECTORIES =
      List.of("state", "blocks", "configurations", "state", "status-index");

  /** The rounds beyond the named directories choose theirs by seed. */
  private static final int DAMAGE_ROUND_COUNT = 7;

  private static final long FULL_DISK_MS = 8_000;
  private static final List<String> PEERS = List.of("trader1-peer1", "bank1-peer1");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @ParameterizedTest
  @CsvSource({"raft, 3", "bft, 4"})
  void nodesRepairThemselvesOrStopWithTheCause(String plugin, int ordererCount) throws Exception {
    var specification =
        new NetworkSpecification()
            .setOrderingPlugin(plugin)
            .setOrdererCount(ordererCount)
            .setOrganizationCount(ordererCount);
    ChaosNetwork network = ChaosNetwork.create(directory, specification, 1, 50);
    List<List<Fault>> rounds = new ArrayList<>();
    rounds.add(createRound(FaultKind.FULL_DISK, 0, FULL_DISK_MS, 1_000));
    for (int index = 0; index < 3; index++) {
      rounds.add(createRound(FaultKind.POWER_LOSS, index, 0, 13L * index));
    }
    for (int index = 0; index < PEER_DIRECTORIES.size(); index++) {
      rounds.add(createDamageRound(index, index % ordererCount));
    }
    for (int index = PEER_DIRECTORIES.size(); index < DAMAGE_ROUND_COUNT; index++) {
      rounds.add(createRound(FaultKind.DAMAGED_FILE, index % ordererCount, 0, index));
    }
    List<String> progress = new CopyOnWriteArrayList<>();

    ChaosReport report =
        new ChaosRun(
                network.directory(),
                network.workloadFile(),
                /* sdkInstanceCount= */ 1,
                TestCluster.TIMEOUT,
                progress::add)
            .runSchedule(new Schedule(rounds));

    assertThat(report.violations()).as("%s", progress).isEmpty();
    assertThat(report.recoveryTimesMs()).hasSameSizeAs(rounds);
    assertThat(progress).anyMatch(line -> line.matches(".* exited .*/data.*File too large.*"));
    for (String name : List.of("blocks", "state", "status-index", "payloads", "consensus")) {
      assertThat(progress).anyMatch(line -> line.matches(".* at byte .*/data/" + name + "/.*"));
    }
  }

  private static List<Fault> createDamageRound(int index, int distanceFromLeader) {
    return createRound(FaultKind.DAMAGED_FILE, distanceFromLeader, 0, index).stream()
        .map(
            fault -> {
              boolean isPeer = PEERS.containsAll(fault.targets());
              String subdirectory = (isPeer ? PEER_DIRECTORIES : ORDERER_DIRECTORIES).get(index);
              return new Fault(
                  fault.kind(), fault.targets(), 0, 0, fault.parameter(), subdirectory);
            })
        .toList();
  }

  /** The same fault on one orderer and two peers, each with a parameter of its own. */
  private static List<Fault> createRound(
      FaultKind kind, int distanceFromLeader, long durationMs, long parameter) {
    List<Fault> faults = new ArrayList<>();
    faults.add(
        new Fault(
            kind,
            List.of(Fault.formatOrdererTarget(distanceFromLeader)),
            0,
            durationMs,
            parameter));
    for (String peer : PEERS) {
      faults.add(new Fault(kind, List.of(peer), 0, durationMs, parameter + 101L * faults.size()));
    }
    return faults;
  }
}
