package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;

class PeerDeliveryServiceTest {
  private final TestChain chain = new TestChain();

  @Test
  void uncommittedHeadIsSentOnlyOnRequestAndWithoutACommitHash() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      chain.appendEmptyBlocks(1);
      ledger.catchUp();
      try (var service =
          new PeerDeliveryService(1, ledger.get(), 1 << 20, () -> 0, () -> 0, () -> 0L)) {
        HeadResponse committed = getHead(service, false);
        assertThat(committed.getHead()).isEqualTo(chain.getBlock(1).getSignedHeader());
        assertThat(committed.getCommitHash())
            .isEqualTo(ledger.get().getHead().commitHash().toByteString());
        assertThat(getHead(service, true)).isEqualTo(committed);

        chain.appendEmptyBlocks(1);
        service.relayBlock(2, chain.getBlock(2));

        assertThat(getHead(service, false)).isEqualTo(committed);
        assertThat(getHead(service, true))
            .isEqualTo(
                committed.toBuilder()
                    .setHead(chain.getBlock(2).getSignedHeader())
                    .clearCommitHash()
                    .build());
      }
    }
  }

  private static HeadResponse getHead(PeerDeliveryService service, boolean needsReceivedHead) {
    List<HeadResponse> responses = new ArrayList<>();
    service.getHead(
        HeadRequest.newBuilder().setNeedsReceivedHead(needsReceivedHead).build(),
        new StreamObserver<>() {
          @Override
          public void onNext(HeadResponse response) {
            responses.add(response);
          }

          @Override
          public void onError(Throwable error) {
            throw new AssertionError(error);
          }

          @Override
          public void onCompleted() {}
        });
    assertThat(responses).hasSize(1);
    return responses.getFirst();
  }
}
