package org.wuhollow.system.upgrade;

/** Each member is offline while its only peer restarts. */
final class BftRollingUpgradeTest extends RollingUpgradeScenario {
  @Override
  String getClusterOptions() {
    return "--ordering bft --orgs 4 --orderers 4 --peers-per-org 1";
  }
}
