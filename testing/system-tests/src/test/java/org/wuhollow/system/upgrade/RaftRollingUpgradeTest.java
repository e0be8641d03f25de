package org.wuhollow.system.upgrade;

final class RaftRollingUpgradeTest extends RollingUpgradeScenario {
  @Override
  String getClusterOptions() {
    return "--ordering raft --orgs 3 --orderers 3 --peers-per-org 2";
  }
}
