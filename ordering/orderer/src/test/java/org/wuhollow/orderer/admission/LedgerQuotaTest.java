package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.replication.AdmissionRate;
import org.wuhollow.testsupport.ExpectedFailure;

/** Organization 1 offers 10 MB/s to each orderer that it uses, and may have 1 MB/s. */
class LedgerQuotaTest {
  /**
   * At all seven orderers a member gets n / (n - f) times its quota. No rule over the orderers'
   * reports admits less and still passes {@link #keepsTheQuotaIfLiarsImitateCorrectOrderers}.
   */
  @ParameterizedTest
  @CsvSource({
    "raft, 1, 0, 0, 1.0",
    "raft, 7, 0, 0, 1.0",
    "bft, 1, 0, 0, 1.0",
    "bft, 1, 2, 0, 1.0",
    "bft, 3, 0, 0, 1.0",
    "bft, 7, 0, 0, 1.4",
    "bft, 1, 2, 100, 0.8",
    "bft, 5, 2, 10000, 1.0"
  })
  void limitsTheSumOverAllOrderers(
      String plugin, int usedCount, int liarCount, int liarBytesPerMs, double expectedMbPerSecond) {
    assertThat(measureAdmittedRates(plugin, usedCount, liarCount, liarBytesPerMs).sum())
        .isBetween(0.95 * expectedMbPerSecond, 1.1 * expectedMbPerSecond);
  }

  @Test
  @ExpectedFailure("A member that uses all bft orderers gets n / (n - f) times its byte quota.")
  void limitsAMemberThatUsesAllOrderersToItsQuota() {
    assertThat(measureAdmittedRates("bft", 7, 0, 0).sum()).isLessThan(1.1);
  }

  /** Two liars report as correct orderers do, but order other bytes than the member's. */
  @Test
  void keepsTheQuotaIfLiarsImitateCorrectOrderers() {
    assertThat(measureAdmittedRates("bft", 7, 0, 0).sorted().limit(5).sum()).isGreaterThan(0.95);
  }

  /** Returns the MB/s that each used orderer admits. */
  private static DoubleStream measureAdmittedRates(
      String plugin, int usedCount, int liarCount, int liarBytesPerMs) {
    NetworkConfiguration genesis =
        TestNetworks.createGenesis(
            plugin, 7, limits -> limits.setMaxOrganizationBytesPerSecond(1_000_000));
    List<LedgerQuota> quotas = Stream.generate(LedgerQuota::new).limit(usedCount).toList();
    var falseRates =
        List.of(
            AdmissionRate.newBuilder()
                .setOrganizationId(1)
                .setBytesPerSecond(Long.MAX_VALUE)
                .build());
    long[] admittedBytes = new long[usedCount];
    for (long nowMs = 0; nowMs < 40_000; nowMs++) {
      for (LedgerQuota quota : quotas) {
        if (!quota.isExceeded(1, genesis, nowMs)) {
          quota.recordAdmission(1, 10_000, nowMs);
          for (LedgerQuota observer : quotas) {
            observer.recordOrderedBatch(quotas.indexOf(quota), 10_000, nowMs);
          }
          admittedBytes[quotas.indexOf(quota)] += nowMs >= 20_000 ? 10_000 : 0;
        }
        for (int index = usedCount; index < usedCount + liarCount; index++) {
          quota.recordOrderedBatch(index, liarBytesPerMs, nowMs);
        }
        for (int index = 0; nowMs % 250 == 0 && index < usedCount + liarCount; index++) {
          if (index != quotas.indexOf(quota)) {
            quota.recordReport(
                index,
                index < usedCount ? quotas.get(index).listRates(nowMs) : falseRates,
                genesis,
                nowMs);
          }
        }
      }
    }
    assertThat(quotas.getFirst().isExceeded(2, genesis, 40_000)).isFalse();
    return Arrays.stream(admittedBytes).mapToDouble(byteCount -> byteCount / 20e6);
  }
}
