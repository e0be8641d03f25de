package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.BundleCompression;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.SubmitResponse;

class AdmissionTest {
  private static final int PEER_CAPACITY_PER_SECOND = 30_000;
  private static final int BUNDLE_TRANSACTIONS = 10;
  private static final int STEP_MS = 10;
  private static final int ORDERING_DELAY_MS = 200;

  private final NetworkConfiguration configuration =
      TestNetworks.createGenesis("raft", 1, limits -> limits);
  private final Admission admission =
      new Admission(1, new OrdererMetrics(new SimpleMeterRegistry()));

  private boolean admitBundle(int organizationId, int paddingBytes, long nowMs) {
    ByteString bundle =
        TestNetworks.createBundle(BUNDLE_TRANSACTIONS, organizationId, paddingBytes);
    return admission.admitBundle(organizationId, bundle, configuration, nowMs).getStatus()
        == SubmitResponse.Status.ACCEPTED;
  }

  @Test
  void floodingOrganizationIsRefusedWhileAnotherIsServedNext() {
    long acceptedCount = IntStream.range(0, 1_000).filter(_ -> admitBundle(1, 100_000, 0)).count();
    assertThat(acceptedCount).isBetween(10L, 50L);
    admission.getQueue().removeNext(0);

    assertThat(admitBundle(2, 0, 0)).isTrue();
    assertThat(admission.getQueue().removeNext(0).bundle())
        .isEqualTo(TestNetworks.createBundle(BUNDLE_TRANSACTIONS, 2, 0));
  }

  @Test
  void pacesOnlyTheLargeTransactionsOfTheirOrganization() {
    int paddingBytes = BUNDLE_TRANSACTIONS * 80_000;
    assertThat(admitBundle(1, paddingBytes, 0)).isTrue();

    assertThat(admitBundle(1, paddingBytes, 100)).isFalse();
    assertThat(admitBundle(1, BUNDLE_TRANSACTIONS * 20_000, 100)).isTrue();
    assertThat(admitBundle(2, paddingBytes, 100)).isTrue();
    assertThat(admitBundle(1, paddingBytes, 300)).isTrue();
  }

  @Test
  void pacesCompressedTransactionsByTheirExpandedSize() {
    ByteString compressed =
        BundleCompression.compressBundle(
            new ByteWriter()
                .writeUvarint(BUNDLE_TRANSACTIONS)
                .writeByte(1)
                .writeRaw(new byte[BUNDLE_TRANSACTIONS * 64_000])
                .toByteString());

    assertThat(compressed.size()).isLessThan(BUNDLE_TRANSACTIONS * (32 << 10));
    assertThat(admission.admitBundle(1, compressed, configuration, 0).getStatus())
        .isEqualTo(SubmitResponse.Status.ACCEPTED);
    assertThat(admission.admitBundle(1, compressed, configuration, 1).getMessage())
        .contains("rate of large transactions");
  }

  @Test
  void refusesOnceTheOrganizationsOldestBundleIsOverdue() {
    assertThat(admitBundle(1, 0, 0)).isTrue();
    assertThat(admitBundle(1, 0, 1_000)).isFalse();
    assertThat(admitBundle(2, 0, 1_000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,false", "4,true"})
  void throttlesOnlyIfMostOrganizationsLag(int laggingCount, boolean isThrottlingExpected) {
    admission.getPeerProgress().recordFinalBlock(1, 1_000, 0);
    for (int organizationId = 1;
        organizationId <= TestNetworks.ORGANIZATION_COUNT;
        organizationId++) {
      admission
          .getPeerProgress()
          .recordReport(organizationId, organizationId <= laggingCount ? 0 : 1, 5_000);
    }
    admission.updateThrottle(configuration, 5_000);
    assertThat(admission.isThrottling()).isEqualTo(isThrottlingExpected);
  }

  /** Organization 2 offers transactions of 30 KB, and the peers commit 6 MB a second. */
  @Test
  void largeTransactionsWithinTheQuotaCauseBoundedLagAndSpareAnotherOrganization() {
    int peerBytesPerMs = 6_000;
    ByteString largeBundle = TestNetworks.createBundle(1, 0, 30_000);
    NavigableMap<Long, Long> heightsByOrderedBytes = new TreeMap<>(Map.of(0L, 0L));
    long committedBytes = 0;
    for (long nowMs = 0; nowMs < 60_000; nowMs += STEP_MS) {
      if (nowMs % 100 == 0) {
        assertThat(admitBundle(1, 2_500, nowMs)).as("admission at %d ms", nowMs).isTrue();
      }
      for (int index = 0; index < 5; index++) {
        admission.admitBundle(2, largeBundle, configuration, nowMs);
      }
      int transactionCount = (int) admission.getQueue().getTransactionCount();
      int sizeBytes = 0;
      while (!admission.getQueue().isEmpty()) {
        sizeBytes += admission.getQueue().removeNext(nowMs).bundle().size();
      }
      long height = 1 + nowMs / STEP_MS;
      admission.recordFinalBlock(height, transactionCount, sizeBytes, nowMs);
      long orderedBytes = heightsByOrderedBytes.lastKey() + sizeBytes;
      heightsByOrderedBytes.put(orderedBytes, height);
      committedBytes = Math.min(orderedBytes, committedBytes + (long) peerBytesPerMs * STEP_MS);
      for (int id = 1; nowMs % 500 == 0 && id <= TestNetworks.ORGANIZATION_COUNT; id++) {
        admission
            .getPeerProgress()
            .recordReport(id, heightsByOrderedBytes.floorEntry(committedBytes).getValue(), nowMs);
      }
      if (nowMs % 250 == 0) {
        admission.updateThrottle(configuration, nowMs);
      }
      assertThat((orderedBytes - committedBytes) / peerBytesPerMs)
          .as("lag at %d ms", nowMs)
          .isLessThan(nowMs < 10_000 ? 4_000 : 1_500);
    }
  }

  /** The peers commit each block at once, but from 5 s on it reaches them {@code delayMs} late. */
  @ParameterizedTest
  @CsvSource({"900,15000", "1200,12000", "3000,14000"})
  void stopsThrottlingIfTheLagIsOnlyDelay(int delayMs, long recoveryTimeMs) {
    long committedHeight = 0;
    for (long nowMs = 0; nowMs < 30_000; nowMs += STEP_MS) {
      for (int index = 0; index < 10; index++) {
        boolean isAccepted = admitBundle(1 + index % 5, 0, nowMs);
        assertThat(isAccepted || nowMs < recoveryTimeMs).as("admission at %d ms", nowMs).isTrue();
      }
      long height = 1 + nowMs / STEP_MS;
      admission
          .getPeerProgress()
          .recordFinalBlock(height, (int) admission.getQueue().getTransactionCount(), nowMs);
      while (!admission.getQueue().isEmpty()) {
        admission.getQueue().removeNext(nowMs);
      }
      committedHeight = Math.max(committedHeight, height - (nowMs < 5_000 ? 0 : delayMs / STEP_MS));
      for (int id = 1; nowMs % 500 == 0 && id <= TestNetworks.ORGANIZATION_COUNT; id++) {
        admission.getPeerProgress().recordReport(id, committedHeight, nowMs);
      }
      if (nowMs % 250 == 0) {
        admission.updateThrottle(configuration, nowMs);
      }
    }
  }

  @Test
  void refusalOfAFullQueueDefersTheRetryByItsWait() {
    assertThat(admitBundle(1, 0, 0)).isTrue();

    SubmitResponse refusal =
        admission.admitBundle(1, admission.getQueue().getNext().bundle(), configuration, 900);

    assertThat(refusal.getStatus()).isEqualTo(SubmitResponse.Status.OVERLOADED);
    assertThat(refusal.getRetryAfterMs()).isEqualTo(900);
  }

  /** The lane takes 100 bundles a second, and the clients offer 2,000. */
  @Test
  void retriesOfRefusedBundlesQueueAtMostASecondOfWork() {
    long maxWaitMs = 0;
    for (long nowMs = 0; nowMs < 30_000; nowMs += STEP_MS) {
      for (int index = 0; index < 20; index++) {
        admitBundle(1, 1_000, nowMs);
      }
      long waitMs = nowMs - admission.getQueue().removeNext(nowMs).admissionTimeMs();
      maxWaitMs = nowMs < 10_000 ? 0 : Math.max(maxWaitMs, waitMs);
    }

    assertThat(maxWaitMs).isBetween(400L, 1_100L);
  }

  /** A fluid model in simulated time: organization 1 offers little, and the others overload. */
  @Test
  void overloadKeepsPeersBusyWithBoundedLagAndSparesLightOrganization() {
    List<Long> cumulativeCounts = new ArrayList<>(List.of(0L));
    Deque<Integer> pipeline = new ArrayDeque<>(Collections.nCopies(ORDERING_DELAY_MS / STEP_MS, 0));
    long committedCount = 0;
    int committedHeight = 0;
    long maxBacklog = 0;
    int lightRefusalCount = 0;
    for (long nowMs = 0; nowMs < 80_000; nowMs += STEP_MS) {
      boolean isOverloaded = nowMs < 60_000;
      lightRefusalCount += admitBundle(1, 0, nowMs) ? 0 : 1;
      for (int index = 0; index < (isOverloaded ? 75 : 10); index++) {
        admitBundle(2 + index % 5, 0, nowMs);
      }
      pipeline.add((int) admission.getQueue().getTransactionCount());
      while (!admission.getQueue().isEmpty()) {
        admission.getQueue().removeNext(nowMs);
      }
      int blockCount = pipeline.remove();
      admission.getPeerProgress().recordFinalBlock(cumulativeCounts.size(), blockCount, nowMs);
      cumulativeCounts.add(cumulativeCounts.getLast() + blockCount);
      committedCount =
          Math.min(
              cumulativeCounts.getLast(),
              committedCount + PEER_CAPACITY_PER_SECOND * STEP_MS / 1_000);
      while (committedHeight + 1 < cumulativeCounts.size()
          && cumulativeCounts.get(committedHeight + 1) <= committedCount) {
        committedHeight++;
      }
      maxBacklog =
          Math.max(maxBacklog, nowMs < 10_000 ? 0 : cumulativeCounts.getLast() - committedCount);
      for (int id = 1; nowMs % 500 == 0 && id <= TestNetworks.ORGANIZATION_COUNT; id++) {
        admission.getPeerProgress().recordReport(id, committedHeight, nowMs);
      }
      if (nowMs % 250 == 0) {
        admission.updateThrottle(configuration, nowMs);
      }
      if (nowMs == 60_000) {
        assertThat(committedCount).isGreaterThan(PEER_CAPACITY_PER_SECOND * 60L * 95 / 100);
      }
    }
    assertThat(maxBacklog).isLessThan(PEER_CAPACITY_PER_SECOND * 3L / 2);
    assertThat(lightRefusalCount).isLessThan(60);
    assertThat(admission.isThrottling()).isFalse();
  }
}
