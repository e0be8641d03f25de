package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.orderer.consensus.ProposalVerdict.ACCEPTED;
import static org.wuhollow.orderer.consensus.ProposalVerdict.DEFERRED;
import static org.wuhollow.orderer.consensus.ProposalVerdict.REFUSED;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.wuhollow.orderer.assembly.BlockAssembler;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.protocol.replication.PayloadRequest;
import org.wuhollow.protocol.replication.StorageAck;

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
    AtomicBoolean isDurable = new AtomicBoolean();
    cluster
        .agreement
        .instances
        .get(4)
        .application
        .runWhenBatchesDurable(value, () -> isDurable.set(true));
    cluster.waitUntil(isDurable::get);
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

  @Test
  void earlyBatchNeedsNoAckButItsOwners() {
    cluster.orderBlocks(2, 1, 0);
    cluster.filter = (_, _, message) -> !message.hasAcknowledgement();
    cluster.orderBlocks(2, 3, 0);
    assertThat(getLastCertificate().getAcksList()).map(StorageAck::getOrdererId).containsExactly(2);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void leaderCannotInventABatchOfAnotherLane() {
    cluster.orderBlocks(1, 1, 0);
    OrderingValue value = cluster.createUndecidedValue();
    OrderingValue.Builder forged = value.toBuilder();
    forged.getCertificatesBuilder(0).getBatchBuilder().setLaneId(3).setSequence(1);
    assertThat(cluster.checkProposal(2, forged.build().toByteString())).isEqualTo(REFUSED);
    forged.getCertificatesBuilder(0).getAcksBuilder(0).setOrdererId(3);
    assertThat(cluster.checkProposal(2, forged.build().toByteString())).isEqualTo(REFUSED);
    assertThat(cluster.checkProposal(2, value.toByteString())).isEqualTo(ACCEPTED);
  }

  @Test
  void laneThatMakesOverFVotersFetchWaitsForItsCertificates() {
    cluster.orderBlocks(2, 1, 0);
    cluster.agreement.isProposing = false;
    cluster.submit(2, 1, 0);
    cluster.events.runFor(200);
    ByteString value = cluster.agreement.instances.get(1).application.createValue(List.of());
    BatchDescriptor batch = BlockAssembler.parseAcceptedValue(value).getCertificates(0).getBatch();
    for (int voterId : List.of(3, 4)) {
      cluster.send(
          voterId,
          1,
          OrdererMessage.newBuilder()
              .setPayloadRequest(PayloadRequest.newBuilder().setBatch(batch))
              .build());
    }
    cluster.events.runFor(50);
    cluster.agreement.isProposing = true;
    cluster.orderBlocks(2, 2, 0);
    assertThat(getLastCertificate().getAcksCount()).isEqualTo(3);

    cluster.events.runFor(30_000);
    cluster.orderBlocks(2, 1, 0);
    assertThat(getLastCertificate().getAcksCount()).isEqualTo(1);
  }

  @Test
  void fetchedBatchOfAnAbandonedProposalIsDiscardedOnceItsSequenceIsDecided() {
    cluster.orderBlocks(1, 1, 0);
    cluster.filter =
        (senderId, recipientId, message) ->
            senderId != 1 || recipientId != 4 || message.hasPayloadResponse();
    OrderingValue abandoned = cluster.createUndecidedValue();
    cluster.agreement.isProposing = false;
    cluster.waitUntil(() -> cluster.checkProposal(4, abandoned.toByteString()) == ACCEPTED);
    cluster.submit(2, 1, 0);
    cluster.events.runFor(200);
    OrderingValue both =
        BlockAssembler.parseAcceptedValue(
            cluster.agreement.instances.get(1).application.createValue(List.of()));
    ByteString other =
        both.toBuilder()
            .removeCertificates(both.getCertificatesList().indexOf(abandoned.getCertificates(0)))
            .build()
            .toByteString();

    assertThat(cluster.checkProposal(4, other)).isEqualTo(ACCEPTED);
    assertThat(cluster.checkProposal(4, abandoned.toByteString())).isEqualTo(ACCEPTED);

    cluster.agreement.getLog(0).add(other);
    cluster.submit(2, 1, 0);
    cluster.events.runFor(200);
    assertThat(
            cluster.checkProposal(
                4, cluster.agreement.instances.get(4).application.createValue(List.of())))
        .isEqualTo(ACCEPTED);
    assertThat(cluster.checkProposal(4, abandoned.toByteString())).isEqualTo(DEFERRED);
  }

  @Test
  void forgedCertificateOfALanesOwnerDoesNotCountAgainstTheLeader() {
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (senderId == 2 && recipientId == 3 && message.hasCertificate()) {
            OrdererMessage.Builder forged = message.toBuilder();
            forged.getCertificateBuilder().removeAcks(0);
            cluster.orderers.get(3).handleMessage(2, forged.build());
          }
          return !message.hasCertificate();
        };
    cluster.submit(2, 1, 0);
    cluster.events.runFor(3_000);
    assertThat(cluster.agreement.instances.get(3).application.getOldestPendingAgeMs()).isZero();
    assertThat(cluster.agreement.instances.get(3).application.createValue(List.of())).isNull();
  }

  private BatchCertificate getLastCertificate() {
    return BlockAssembler.parseAcceptedValue(cluster.agreement.getLog(0).getLast())
        .getCertificatesList()
        .getLast();
  }

  private static ByteString encodeUpdate(ByteString update) {
    return OrderingValue.newBuilder().setConfigurationUpdate(update).build().toByteString();
  }
}
