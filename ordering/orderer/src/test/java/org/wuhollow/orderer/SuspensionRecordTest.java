package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** The test sends requests to orderer 1 in the name of orderer 4. */
class SuspensionRecordTest {
  private static final OptionalMarker READ = OptionalMarker.getDefaultInstance();

  private final SimulatedCluster cluster = SimulatedCluster.startByzantine();
  private final List<SuspensionResponse> responses = new ArrayList<>();

  @BeforeEach
  void captureResponses() {
    cluster.filter =
        (_, _, message) ->
            !message.hasSuspensionResponse() || responses.add(message.getSuspensionResponse());
  }

  @Test
  void delayedRequestDoesNotLowerAMarker() {
    assertThat(readMarker().hasMarker()).isFalse();
    writeMarker(2);
    writeMarker(1);
    assertThat(readMarker()).isEqualTo(createMarker(2));
  }

  @Test
  void delayedRequestDoesNotReplaceALostMarker() {
    long oldToken = exchangeMessage(READ, 0).getToken();
    writeMarker(2);
    cluster.crash(1);
    cluster.disks.get(1).deleteAllFiles();
    cluster.start(1);

    assertThat(exchangeMessage(createMarker(1), oldToken).hasResponse()).isFalse();
    assertThat(readMarker().hasMarker()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 10, 11, 19, 20, 21, 22, 100})
  void markerIsDurableWhenItIsAcknowledged(int delayMs) {
    writeMarker(1);
    cluster.events.runFor(delayMs);
    writeMarker(2);
    InMemoryFileSystem disk = cluster.disks.get(1).copy();
    disk.crash();
    cluster.crash(1);
    cluster.disks.put(1, disk);
    cluster.start(1);

    assertThat(readMarker().getMarker()).isEqualTo(createMarker(2).getMarker());
  }

  @Test
  void recordsOfAnUnconfirmedDiskAreNotBelieved() {
    writeMarker(1);
    cluster.crash(1);
    cluster.start(1);
    OptionalMarker expected = createMarker(1).toBuilder().setIsUnconfirmed(true).build();
    assertThat(readMarker()).isEqualTo(expected);

    cluster
        .orderers
        .get(2)
        .submitConfigurationUpdate(
            1, TestNetworks.createUpdate(cluster.genesis, next -> next), _ -> {});
    cluster.assertConvergence();
    assertThat(readMarker()).as("after the epoch's end").isEqualTo(expected);
    writeMarker(1);
    assertThat(readMarker()).isEqualTo(createMarker(1));
  }

  @Test
  void suspensionOfThePreviousReleaseIsNotAcknowledged() {
    sendRequest(SuspensionRequest.newBuilder().setSuspends(true));
    cluster.events.runFor(1_000);
    assertThat(responses).isEmpty();
  }

  private static OptionalMarker createMarker(long view) {
    return OptionalMarker.newBuilder().setMarker(VoteMarkers.create(0, view, 0, 0)).build();
  }

  private OptionalMarker readMarker() {
    return exchangeMessage(READ, 0).getResponse().toBuilder().clearContinuousMs().build();
  }

  private void writeMarker(long view) {
    long token = exchangeMessage(READ, 0).getToken();
    assertThat(exchangeMessage(createMarker(view), token).hasResponse()).isTrue();
  }

  private SuspensionResponse exchangeMessage(OptionalMarker request, long token) {
    responses.clear();
    sendRequest(SuspensionRequest.newBuilder().setRequest(request).setEchoedToken(token));
    cluster.waitUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }

  private void sendRequest(SuspensionRequest.Builder request) {
    cluster
        .orderers
        .get(1)
        .handleMessage(4, OrdererMessage.newBuilder().setSuspensionRequest(request).build());
  }
}
