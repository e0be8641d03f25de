package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionResponse;

/** Another member's responses are bounded, and fail only the operations that need that member. */
class ForeignResponseTest extends SimulatedClientTest {
  @ParameterizedTest
  @CsvSource({"OVERLOADED, false", "OVERLOADED, true", "UNAVAILABLE, false", "UNAVAILABLE, true"})
  void replacesAWitnessThatRefusesEachProposal(Failure.Code code, boolean isSlow) {
    for (int peerId : List.of(31, 32)) {
      network.peers.put(
          peerId,
          new FakePeer(loop, ledger, peerId) {
            @Override
            void sendResponse(SessionResponse.Builder response, Session session) {
              super.sendResponse(
                  response.hasEndorse()
                      ? response
                      : response.setFailure(Failure.newBuilder().setCode(code)),
                  session);
            }
          });
      network.getPeer(peerId).scriptedFailures.addAll(Collections.nCopies(100, code));
    }
    network.changeConfiguration(next -> next.removePeers(5));
    // A later refusal gets no retry at the same organization.
    if (isSlow) {
      network.getPeer(31).latencyMs = 200;
    }

    assertAllCommitted(
        List.of(network.run(network.openClient(ledger.configuration, 1, 1), createIncrement("a"))),
        isSlow ? 500 : 60);
    assertThat(network.getPeer(31).proposalCount).isOne();
  }

  @Test
  void oneOrdererCannotRejectAnUpdate() {
    network.updateRejectingOrdererIds.add(101);

    assertThat(
            loop.await(
                client.submitConfigurationUpdate(
                    TestConfigurations.signUpdate(ledger.configuration, _ -> {}))))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, false", "UNAVAILABLE, true", "APPROVAL_REQUIRED, true"})
  void truncatesARefusalMessage(Failure.Code code, boolean isPerProposal) {
    Failure failure = Failure.newBuilder().setCode(code).setMessage("x".repeat(100_000)).build();
    for (int peerId : List.of(21, 22)) {
      network.peers.put(
          peerId,
          new FakePeer(loop, ledger, peerId) {
            @Override
            void sendResponse(SessionResponse.Builder response, Session session) {
              if (isPerProposal && response.hasEndorse()) {
                response.getEndorseBuilder().getOutcomesBuilder(0).setFailure(failure);
              } else {
                response.setFailure(failure);
              }
              super.sendResponse(response, session);
            }
          });
    }

    String message =
        runExpecting(Outcome.Refused.class, createIncrement("a", "guard", "2")).message();

    assertThat(message.length()).isBetween(2_500, 3_000);
  }

  @Test
  void stopsReadingNotificationsUntilTheEventLoopCatchesUp() {
    loop.await(client.connect());
    loop.advanceTime(100);
    var listener = network.getPeer(31).listListeners().getFirst();
    SessionResponse notification =
        SessionResponse.newBuilder()
            .addAllKeyTurns(Collections.nCopies(5_000, new Hash(1, 2, 3, 4).toByteString()))
            .build();
    var requestedCount = new AtomicInteger(1);

    int sentCount = 0;
    for (; sentCount < Math.min(1_000, requestedCount.get()); sentCount++) {
      listener.onResponse(notification, requestedCount::incrementAndGet);
    }
    loop.advanceTime(1);

    assertThat(sentCount).isLessThan(10);
    assertThat(requestedCount).hasValue(sentCount + 1);
  }

  /** A search of all entries for each key would take several minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void idsWithEqualHashCodesKeepAHashMapFast() {
    Set<Hash> ids = new HashSet<>();
    for (long index = 0; index < 300_000; index++) {
      ids.add(new Hash(0, 0, 0, (index << 32) | index));
    }

    assertThat(ids.size()).isEqualTo(300_000);
  }
}
