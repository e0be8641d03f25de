package org.wuhollow.peer.endorse;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.StoredBlock;

/** Each test starts just after a root. */
class RootSignerTest {
  private record Task(long dueNanos, Runnable action) {}

  private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
  private final List<Long> signingTimesMs = new ArrayList<>();
  private long nowNanos;
  private long pauseMs;
  private boolean hasOpenRequests;
  private final RootSigner signer =
      new RootSigner(
          new Hash(1, 2, 3, 4),
          1,
          createKey(1),
          (action, delayNanos) -> tasks.add(new Task(nowNanos + delayNanos, action)),
          () -> nowNanos,
          new RootSigner.RequestBatcher() {
            @Override
            public boolean hasOpenRequests() {
              return hasOpenRequests;
            }

            @Override
            public void finishBatch(Runnable responder, long windowNanos) {
              pauseMs = NANOSECONDS.toMillis(windowNanos);
              responder.run();
            }
          });

  @Test
  void rootOfALargeNetworkIncludesTheRequestsThatWaitedForIt() {
    long windowMs = startWindow(240);
    assertThat(pauseMs).isEqualTo(windowMs);

    hasOpenRequests = true;
    advanceTo(windowMs + 1);

    addDigest();
    advanceTo(windowMs + 6);
    addDigest();
    hasOpenRequests = false;
    advanceTo(1_000);
    assertThat(signingTimesMs).containsExactly(windowMs + 7, windowMs + 7);
  }

  @Test
  void overloadDelaysARootByAQuarterOfItsWindow() {
    long windowMs = startWindow(240);
    hasOpenRequests = true;
    addDigest();
    advanceTo(1_000);
    assertThat(signingTimesMs.getFirst()).isBetween(windowMs * 5 / 4, windowMs * 5 / 4 + 2);
  }

  @Test
  void membersWithOnePeerShareAThousandRootsASecond() {
    assertThat(RootWindows.computeWindowMs(createConfiguration(240), 240)).isEqualTo(240);
  }

  @Test
  void smallNetworkHoldsNeitherRequestsNorRoots() {
    long windowMs = startWindow(14);
    assertThat(pauseMs).isZero();
    hasOpenRequests = true;
    addDigest();
    advanceTo(1_000);
    assertThat(signingTimesMs).containsExactly(windowMs);
  }

  private long startWindow(int organizationCount) {
    signer.recordBlock(
        new CommittedBlock(
            1,
            createConfiguration(organizationCount),
            List.of(),
            StoredBlock.getDefaultInstance(),
            new int[0]),
        1);
    addDigest();
    advanceTo(0);
    assertThat(signingTimesMs).containsExactly(0L);
    signingTimesMs.clear();
    return signer.estimateDelayMs();
  }

  private void addDigest() {
    signer.signDigest(
        new Hash(nowNanos, 0, 0, 0), _ -> signingTimesMs.add(NANOSECONDS.toMillis(nowNanos)));
  }

  private void advanceTo(long timeMs) {
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= MILLISECONDS.toNanos(timeMs)) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = MILLISECONDS.toNanos(timeMs);
  }

  private static NetworkConfiguration createConfiguration(int organizationCount) {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.RAFT)
            .addOrderers(createNode(organizationCount + 1, 1))
            .setNextOrganizationId(organizationCount + 1)
            .setNextNodeId(organizationCount + 2);
    for (int id = 1; id <= organizationCount; id++) {
      builder
          .addOrganizations(
              Organization.newBuilder()
                  .setId(id)
                  .setName("member" + id)
                  .addAdminKeys(createKey(-id).getVerifyingKey().getBytes()))
          .addPeers(createNode(id, id));
    }
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build().toByteString());
  }

  private static NodeDefinition createNode(int id, int organizationId) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName("node" + id)
        .setOrganizationId(organizationId)
        .setSigningKey(createKey(id).getVerifyingKey().getBytes())
        .build();
  }

  private static SigningKey createKey(int number) {
    return SigningKey.fromSeed(new Hash(number, 0, 0, 0).toByteArray());
  }
}
