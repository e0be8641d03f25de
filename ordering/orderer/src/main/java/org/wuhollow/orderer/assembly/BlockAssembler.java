package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.BlockTime;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.chain.LaneCursors;
import org.wuhollow.orderer.chain.OrderingMetadata;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrderingValue;

/** Computes headers as a pure function of the previous header and the decisions. */
public final class BlockAssembler {
  private final NetworkConfiguration configuration;
  private ChainTip tip;

  public BlockAssembler(NetworkConfiguration configuration, ChainTip tip) {
    this.configuration = configuration;
    this.tip = tip;
  }

  /**
   * Parses a value that a quorum or this orderer has accepted, possibly under an earlier release.
   */
  public static OrderingValue parseAcceptedValue(ByteString bytes) {
    try {
      return OrderingValue.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "an accepted value is malformed; check that all orderers run the same release", e);
    }
  }

  public ChainTip getTip() {
    return tip;
  }

  /** Returns whether a configuration update has been decided, so that no further block follows. */
  public boolean hasEpochEnded() {
    return tip.getEpoch() != configuration.getNumber();
  }

  /** Continues after a final block that came from another orderer. */
  public void skipTo(ChainTip finalTip) {
    if (finalTip.height() > tip.height()) {
      tip = finalTip;
    }
  }

  /** Returns whether the decision at {@code position} can still add a block. */
  public boolean needsDecision(DecisionPosition position) {
    return !hasEpochEnded()
        && (position.sequence() > tip.metadata().decisionSequence() || isResumed(position));
  }

  private boolean isResumed(DecisionPosition position) {
    return position.sequence() == tip.metadata().decisionSequence()
        && tip.metadata().resumeIndex() > 0;
  }

  /** Returns the blocks of a valid decision that are above the tip. */
  public List<AssembledBlock> applyDecision(DecisionPosition position, OrderingValue value) {
    if (!needsDecision(position)) {
      return List.of();
    }
    if (value.getConfigurationUpdate().isEmpty()) {
      return assembleBatchBlocks(
          position, value, isResumed(position) ? tip.metadata().resumeIndex() : 0);
    }
    ByteString update = value.getConfigurationUpdate();
    ByteString header =
        appendHeader(
            BlockHeader.Kind.CONFIGURATION,
            Math.max(tip.timeMs(), value.getTimeMs()),
            List.of(BlockHeader.computePayloadDigest(update)),
            new OrderingMetadata(position.sequence(), 0, position, tip.getCursors()));
    return List.of(new AssembledBlock(header, tip, List.of(), update));
  }

  private List<AssembledBlock> assembleBatchBlocks(
      DecisionPosition position, OrderingValue value, int startIndex) {
    List<BatchCertificate> certificates = value.getCertificatesList();
    List<AssembledBlock> blocks = new ArrayList<>();
    List<BatchCertificate> included = new ArrayList<>();
    LaneCursors cursors = tip.getCursors();
    BlockFill fill = BlockFill.EMPTY;
    for (int index = startIndex; index < certificates.size(); index++) {
      BatchDescriptor batch = certificates.get(index).getBatch();
      if (!cursors.isNext(BatchId.of(batch))) {
        continue;
      }
      if (fill.add(batch).exceeds(configuration)) {
        DecisionPosition completed = tip.metadata().completedPosition();
        blocks.add(
            assembleBlock(
                value,
                included,
                new OrderingMetadata(position.sequence(), index, completed, cursors)));
        included.clear();
        fill = BlockFill.EMPTY;
      }
      included.add(certificates.get(index));
      fill = fill.add(batch);
      cursors = cursors.advanceTo(BatchId.of(batch));
    }
    if (!included.isEmpty()) {
      blocks.add(
          assembleBlock(
              value, included, new OrderingMetadata(position.sequence(), 0, position, cursors)));
    }
    return blocks;
  }

  private AssembledBlock assembleBlock(
      OrderingValue value, List<BatchCertificate> certificates, OrderingMetadata metadata) {
    List<BatchDescriptor> batches = certificates.stream().map(BatchCertificate::getBatch).toList();
    ByteString header =
        appendHeader(
            BlockHeader.Kind.BATCHES,
            BlockTime.isInValue(configuration)
                ? BlockTime.computeNextTimeMs(tip.timeMs(), value.getTimeMs())
                : certificates.stream()
                    .mapToLong(Certificates::getTimeMs)
                    .reduce(tip.timeMs(), Math::max),
            batches.stream().map(batch -> Hash.fromBytes(batch.getDigest())).toList(),
            metadata);
    return new AssembledBlock(header, tip, List.copyOf(certificates), ByteString.EMPTY);
  }

  private ByteString appendHeader(
      BlockHeader.Kind kind, long timeMs, List<Hash> digests, OrderingMetadata metadata) {
    ByteString header =
        new BlockHeader(
                kind,
                tip.height() + 1,
                configuration.getNumber(),
                timeMs,
                tip.blockHash(),
                digests,
                metadata.encode())
            .encode();
    tip = ChainTip.ofHeader(header);
    return header;
  }
}
