package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.orderer.consensus.ProposalVerdict.ACCEPTED;
import static org.wuhollow.orderer.consensus.ProposalVerdict.DEFERRED;
import static org.wuhollow.orderer.consensus.ProposalVerdict.REFUSED;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.replication.OrderingValue;

/** What a follower votes for. Orderer 1 leads. */
class ProposalTest {
  /** Field 15 with the value 0. */
  private static final ByteString UNKNOWN_FIELD = ByteString.fromHex("7800");

  private final SimulatedCluster cluster = SimulatedCluster.startByzantine();

  @Test
  void voteWaitsUntilTheBatchIsFetchedAndDurable() {
    cluster.filter =
        (_, recipientId, message) ->
            recipientId != 4 || !(message.hasBatch() || message.hasCertificate());
    ByteString value = cluster.createUndecidedValue().toByteString();
    cluster.agreement.isProposing = false;
    assertThat(cluster.checkProposal(4, value)).isEqualTo(DEFERRED);

    cluster.waitUntil(() -> cluster.checkProposal(4, value) == ACCEPTED);
    cluster.disks.get(4).crash();
    cluster.crash(4);
    cluster.start(4);
    assertThat(cluster.checkProposal(4, value)).isEqualTo(ACCEPTED);
  }

  @Test
  void leaderProposesNoBatchThatItLacks() {
    cluster.filter =
        (_, recipientId, message) ->
            recipientId != 1 || !(message.hasBatch() || message.hasPayloadResponse());
    cluster.submit(2, 1, 0);
    cluster.events.runFor(3_000);
    assertThat(cluster.agreement.getLog(0)).isEmpty();

    cluster.filter = (_, _, _) -> true;
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void refusesPaddingAndCertificatesThatOrderNothing() {
    OrderingValue value = cluster.createUndecidedValue();
    ByteString bytes = value.toByteString();
    assertThat(
            List.of(
                ByteString.EMPTY,
                UNKNOWN_FIELD,
                bytes.concat(UNKNOWN_FIELD),
                bytes.concat(ByteString.fromHex("1200")),
                value.toBuilder().addCertificates(value.getCertificates(0)).build().toByteString()))
        .map(padded -> cluster.checkProposal(2, padded))
        .containsOnly(REFUSED);
    assertThat(cluster.checkProposal(2, bytes)).isEqualTo(ACCEPTED);
    assertThat(cluster.agreement.instances.get(2).application.checkProposal(bytes, List.of(bytes)))
        .isEqualTo(REFUSED);

    cluster.agreement.getLog(0).add(bytes);
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.checkProposal(2, bytes)).isEqualTo(REFUSED);
  }

  @Test
  void updateMustBeCanonicalAloneAndTheLastValueOfItsEpoch() {
    OrderingValue batches = cluster.createUndecidedValue();
    ByteString update = TestNetworks.createUpdate(cluster.genesis, next -> next).toByteString();
    assertThat(cluster.checkProposal(2, encodeUpdate(update.concat(UNKNOWN_FIELD))))
        .isEqualTo(REFUSED);
    assertThat(
            cluster.checkProposal(
                2, batches.toBuilder().setConfigurationUpdate(update).build().toByteString()))
        .isEqualTo(REFUSED);
    assertThat(cluster.checkProposal(2, encodeUpdate(update))).isEqualTo(ACCEPTED);
    assertThat(
            cluster
                .agreement
                .instances
                .get(2)
                .application
                .checkProposal(batches.toByteString(), List.of(encodeUpdate(update))))
        .isEqualTo(REFUSED);
  }

  private static ByteString encodeUpdate(ByteString update) {
    return OrderingValue.newBuilder().setConfigurationUpdate(update).build().toByteString();
  }
}
