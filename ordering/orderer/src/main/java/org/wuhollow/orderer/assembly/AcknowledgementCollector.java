package org.wuhollow.orderer.assembly;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.BatchAcknowledgement;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.StorageAck;

/**
 * Under raft, lets the leader form the other lanes' certificates from copies of the
 * acknowledgements. That saves the hop through the lane's owner, which still sends its certificate.
 */
public final class AcknowledgementCollector {
  private static final int MAX_BATCH_COUNT = 1_024;

  private final EpochContext context;
  private final PendingWork pendingWork;
  private final SequencedMap<BatchDescriptor, Map<Integer, StorageAck>> acksByBatch =
      new LinkedHashMap<>();

  public AcknowledgementCollector(EpochContext context, PendingWork pendingWork) {
    this.context = context;
    this.pendingWork = pendingWork;
  }

  public void forwardOwnAck(BatchDescriptor batch, StorageAck ack) {
    int leaderId = pendingWork.getLeaderId();
    if (context.getConfiguration().isByzantine()
        || leaderId == 0
        || leaderId == batch.getLaneId()) {
      return;
    }
    var acknowledgement = BatchAcknowledgement.newBuilder().setBatch(batch).setAck(ack).build();
    if (leaderId == context.getSelfId()) {
      var _ = acceptAcknowledgement(leaderId, acknowledgement);
    } else {
      context.send(leaderId, OrdererMessage.newBuilder().setAcknowledgement(acknowledgement));
    }
  }

  /** Returns false if no correct orderer sends {@code acknowledgement}. */
  public boolean acceptAcknowledgement(int senderId, BatchAcknowledgement acknowledgement) {
    BatchDescriptor batch = acknowledgement.getBatch();
    if (context.getConfiguration().isByzantine() || batch.getLaneId() == context.getSelfId()) {
      return true;
    }
    if (acknowledgement.getAck().getOrdererId() != senderId) {
      return false;
    }
    Map<Integer, StorageAck> acks = acksByBatch.computeIfAbsent(batch, _ -> new TreeMap<>());
    if (acksByBatch.size() > MAX_BATCH_COUNT) {
      acksByBatch.pollFirstEntry();
    }
    if (acks.putIfAbsent(senderId, acknowledgement.getAck()) != null
        || acks.size() != context.getConfiguration().getOrdererQuorum()) {
      return true;
    }
    return pendingWork.acceptCertificate(
        batch.getLaneId(),
        BatchCertificate.newBuilder().setBatch(batch).addAllAcks(acks.values()).build());
  }
}
