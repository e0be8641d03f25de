package org.wuhollow.system.upgrade;

final class BftRollingUpgradeTest extends RollingUpgradeScenario {
  @Override
  String getClusterOptions() {
    return "--ordering bft --orgs 4 --orderers 4 --peers-per-org 2";
  }
}
