package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlowDiskScenarioTest extends ScriptedScenario {
  /** With the delay of its completion, a disk operation then takes 1.5 s on average. */
  private static final long MAX_DISK_DELAY_MS = 2_000;

  @Test
  void everyBundleBecomesFinalAlthoughSlowDisksCauseLeaderChanges() {
    startNetwork(4, Topology.Change.NONE);
    machines.forEach(machine -> machine.delayDisk(MAX_DISK_DELAY_MS, FOREVER_MS));
    long startHeight = workload.getFinalHeight();

    orderBlocks(30);

    waitUntil(() -> machines.stream().allMatch(machine -> machine.getHeight() == startHeight + 30));
    assertThat(workload.getFinalHeight()).isEqualTo(startHeight + 30);
  }
}
