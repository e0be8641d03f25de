package org.wuhollow.orderer.lane;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.BlockTime;
import org.wuhollow.orderer.consensus.MessageSigner;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.StorageAck;

/** Makes and checks the descriptors, acknowledgements and certificates of one epoch. */
public final class Certificates {
  /** Size bounds that leave no room for padding with unknown fields. */
  private static final int MAX_DESCRIPTOR_BYTES = 96;

  private static final int MAX_ACK_BYTES = 88;

  private final EpochContext context;
  private final MessageSigner signer;

  public Certificates(EpochContext context) {
    this.context = context;
    this.signer = context.createSigner(SignatureDomain.BATCH_ACKNOWLEDGEMENT);
  }

  /** Throws {@link MalformedDataException} if {@code payload} is not a batch. */
  public static BatchDescriptor describeBatch(BatchId id, ByteString payload) {
    return BatchDescriptor.newBuilder()
        .setEpoch(id.epoch())
        .setLaneId(id.laneId())
        .setIncarnation(id.incarnation())
        .setSequence(id.sequence())
        .setDigest(BlockHeader.computePayloadDigest(payload).toByteString())
        .setTransactionCount(Batches.countTransactions(payload))
        .setSizeBytes(payload.size())
        .build();
  }

  /** Returns whether the descriptor of {@code message} is exactly that of its payload. */
  public static boolean matchesPayload(BatchPayload message) {
    try {
      return describeBatch(BatchId.of(message.getBatch()), message.getPayload())
          .equals(message.getBatch());
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Returns the lower median of the acknowledgements' times, which no faulty minority controls. */
  public static long getTimeMs(BatchCertificate certificate) {
    long[] times =
        certificate.getAcksList().stream().mapToLong(StorageAck::getTimeMs).sorted().toArray();
    return times[(times.length - 1) / 2];
  }

  /** Returns the bytes that an acknowledgement's signature covers. */
  public static ByteString encodeStatement(BatchDescriptor batch, long timeMs) {
    return new ByteWriter()
        .writeUvarint(batch.getEpoch())
        .writeUvarint(batch.getLaneId())
        .writeUvarint(batch.getIncarnation())
        .writeUvarint(batch.getSequence())
        .writeRaw(batch.getDigest())
        .writeUvarint(batch.getTransactionCount())
        .writeUvarint(batch.getSizeBytes())
        .writeUvarint(timeMs)
        .toByteString();
  }

  /** Returns whether {@code batch} belongs to a lane of this epoch and fits into a block. */
  public boolean isWellFormed(BatchDescriptor batch) {
    return batch.getEpoch() == context.getEpoch()
        && context.getConfiguration().findOrderer(batch.getLaneId()) != null
        && batch.getIncarnation() > 0
        && batch.getSequence() > 0
        && batch.getDigest().size() == Hash.BYTES
        && batch.getTransactionCount() > 0
        && batch.getTransactionCount() <= context.getLimits().getMaxBlockTransactions()
        && batch.getSizeBytes() > 0
        && batch.getSizeBytes()
            <= context.getConfiguration().getMaxBlockBytes(batch.getTransactionCount())
        && batch.getSerializedSize() <= MAX_DESCRIPTOR_BYTES
        && batch.getUnknownFields().isEmpty();
  }

  StorageAck createAck(BatchDescriptor batch) {
    long timeMs = BlockTime.isInValue(context.getConfiguration()) ? 0 : context.getNetworkTimeMs();
    StorageAck.Builder ack =
        StorageAck.newBuilder().setOrdererId(context.getSelfId()).setTimeMs(timeMs);
    if (context.getConfiguration().isByzantine()) {
      ack.setSignature(signer.sign(encodeStatement(batch, timeMs)));
    }
    return ack.build();
  }

  public boolean verifyAck(BatchDescriptor batch, StorageAck ack) {
    return ack.getTimeMs() >= 0
        && ack.getUnknownFields().isEmpty()
        && ack.getSerializedSize() <= MAX_ACK_BYTES
        && context.getConfiguration().findOrderer(ack.getOrdererId()) != null
        && (!context.getConfiguration().isByzantine()
            || signer.verify(
                ack.getOrdererId(), encodeStatement(batch, ack.getTimeMs()), ack.getSignature()));
  }

  /** Early batches rely on the check that each voter holds them, which {@code raft} lacks. */
  public boolean allowsEarlyBatches() {
    NetworkConfiguration configuration = context.getConfiguration();
    return configuration.isByzantine()
        && configuration.getOrdererQuorum() > 1
        && BlockTime.isInValue(configuration);
  }

  /** Returns whether the only acknowledgement is the owner's. Does not verify its signature. */
  public boolean isEarlyBatch(BatchCertificate certificate) {
    return allowsEarlyBatches()
        && certificate.getAcksCount() == 1
        && certificate.getAcks(0).getOrdererId() == certificate.getBatch().getLaneId()
        && certificate.getAcks(0).getSerializedSize() <= MAX_ACK_BYTES
        && isWellFormed(certificate.getBatch());
  }

  /** The result depends only on the certificate and the epoch. */
  public boolean verifyCertificate(BatchCertificate certificate) {
    if (!isWellFormed(certificate.getBatch())
        || !certificate.getUnknownFields().isEmpty()
        || certificate.getAcksCount() != context.getConfiguration().getOrdererQuorum()) {
      return false;
    }
    int previousId = 0;
    for (StorageAck ack : certificate.getAcksList()) {
      if (ack.getOrdererId() <= previousId || !verifyAck(certificate.getBatch(), ack)) {
        return false;
      }
      previousId = ack.getOrdererId();
    }
    return true;
  }
}
