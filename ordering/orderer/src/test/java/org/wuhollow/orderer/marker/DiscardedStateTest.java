package org.wuhollow.orderer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.replication.OptionalMarker;

class DiscardedStateTest {
  @Test
  void markersOfThisProcessRefuteTheStateAfterADiscard() {
    MarkerQuorums quorums =
        MarkerQuorums.of(TestNetworks.createGenesis("raft", 3, limits -> limits), 1);
    OptionalMarker startMarker = createMarker(1);
    Map<Integer, OptionalMarker> markersByHolder = new HashMap<>();
    quorums.listHolderIds().forEach(id -> markersByHolder.put(id, startMarker));
    MarkerReader reader =
        new MarkerReader(
            (id, request, callback) ->
                callback.accept(markersByHolder.merge(id, request, VoteMarkers::applyRequest)));
    quorums.listHolderIds().forEach(id -> reader.exchangeMarker(id, createMarker(2), _ -> {}));
    assertThat(reader.checkDisk(quorums, startMarker.getMarker()).isDiskCurrent()).isTrue();

    reader.discardAnswers();

    assertThat(reader.checkDisk(quorums, startMarker.getMarker()).listRefutingHolderIds())
        .isEqualTo(quorums.listHolderIds());
  }

  private static OptionalMarker createMarker(long sequence) {
    return OptionalMarker.newBuilder().setMarker(VoteMarkers.create(0, 1, 1, sequence)).build();
  }
}
