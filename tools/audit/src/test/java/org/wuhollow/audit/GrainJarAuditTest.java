package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.protocol.ValidityFlag;

/** A JAR with the grain code of release 0.1.0 has a version above 1, as every upgrade must. */
class GrainJarAuditTest {
  private static final int VERSION_ONE_GUARD_RULE_COUNT = 10;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyTheCodeOfVersionOneOmitsTheAdjustmentKey(boolean isVersionOne, @TempDir Path cluster)
      throws IOException {
    var network =
        new TestNetwork(
            contract -> {
              while (isVersionOne && contract.getGuardRulesCount() > VERSION_ONE_GUARD_RULE_COUNT) {
                contract.removeGuardRules(VERSION_ONE_GUARD_RULE_COUNT);
              }
            });
    network.commit(ELEVATOR, "register_site site=ames location=Iowa license=L1");
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames ticket=T1 serial=1 owner=seller commodity=corn grade=2 gross=1000");
    TestNetwork.Draft adjustment =
        network.simulate(
            ELEVATOR, "adjust_stock site=ames commodity=corn measured=1100 reason=count");
    adjustment.keys.removeIf(access -> new String(access.key(), UTF_8).startsWith("adjustment/"));
    assertThat(network.commit(adjustment)).containsExactly(ValidityFlag.VALID);
    network.storePeer(cluster, "only", 1, network.blocks);

    assertThat(Auditor.audit(AuditOptions.of(cluster)).failures()).hasSize(isVersionOne ? 0 : 1);
  }
}
