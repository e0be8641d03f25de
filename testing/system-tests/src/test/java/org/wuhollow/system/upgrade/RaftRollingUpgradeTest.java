package org.wuhollow.system.upgrade;

/** The two peers of a member also run different releases. */
final class RaftRollingUpgradeTest extends RollingUpgradeScenario {
  @Override
  String getClusterOptions() {
    return "--ordering raft --orgs 3 --orderers 3 --peers-per-org 2";
  }
}
