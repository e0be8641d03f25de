package org.wuhollow.orderer.chain;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.orderer.consensus.DecisionPosition;

/**
 * A header's {@code ordering_metadata}: all that an orderer needs to continue after the block.
 *
 * @param decisionSequence the decision that produced the block
 * @param resumeIndex the index in that decision's certificates at which the next block starts, or 0
 *     if the block is the decision's last
 * @param completedPosition the latest decision that produced blocks and has no further one
 */
public record OrderingMetadata(
    long decisionSequence,
    int resumeIndex,
    DecisionPosition completedPosition,
    LaneCursors cursors) {
  private static final int FORMAT_VERSION = 1;

  public static OrderingMetadata createInitial(long epoch) {
    return new OrderingMetadata(0, 0, DecisionPosition.START, LaneCursors.createEmpty(epoch));
  }

  public static OrderingMetadata decode(BlockHeader header) {
    ByteReader reader = new ByteReader(header.orderingMetadata());
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "the ordering_metadata of block " + header.height(), formatVersion, FORMAT_VERSION);
    }
    OrderingMetadata metadata =
        new OrderingMetadata(
            reader.readUvarint(),
            reader.readInt(),
            new DecisionPosition(reader.readUvarint(), reader.readBytesCopy()),
            LaneCursors.decode(header.configurationNumber(), reader));
    reader.requireEnd();
    return metadata;
  }

  public ByteString encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeUvarint(decisionSequence)
            .writeUvarint(resumeIndex)
            .writeUvarint(completedPosition.sequence())
            .writeBytes(completedPosition.resumeToken());
    cursors.encode(writer);
    return writer.toByteString();
  }
}
