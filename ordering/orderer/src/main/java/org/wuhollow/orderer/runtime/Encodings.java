package org.wuhollow.orderer.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.OrdererMessage;

/** Bounds on Protocol Buffers messages, whose parser accepts and retains any padding. */
public final class Encodings {
  public static final int STRUCTURE_WEIGHT = 32;

  private Encodings() {}

  /**
   * Returns null unless {@code bytes} are the canonical form of a message without unknown fields.
   */
  public static <T extends Message> @Nullable T parseCanonical(ByteString bytes, Parser<T> parser) {
    try {
      T message = DiscardUnknownFieldsParser.wrap(parser).parseFrom(bytes);
      return message.toByteString().equals(bytes) ? message : null;
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  /**
   * Returns the size with a weight on the bytes outside opaque fields, two of which can decode to
   * an object. It approximates both the heap size and the decoding time.
   */
  public static long computeWeightedBytes(OrdererMessage message) {
    long opaqueBytes =
        switch (message.getBodyCase()) {
          case CONSENSUS -> message.getConsensus().size();
          case BATCH -> message.getBatch().getPayload().size();
          case PAYLOAD_RESPONSE -> message.getPayloadResponse().getPayload().size();
          case CONFIGURATION_UPDATE -> message.getConfigurationUpdate().size();
          case BLOCK_RESPONSE ->
              message.getBlockResponse().getBlocksList().stream()
                  .mapToLong(Encodings::countOpaqueBytes)
                  .sum();
          default -> 0;
        };
    return opaqueBytes + STRUCTURE_WEIGHT * (message.getSerializedSize() - opaqueBytes);
  }

  private static long countOpaqueBytes(Block block) {
    return block.getSignedHeader().getHeader().size()
        + block.getPayloadsList().stream().mapToLong(ByteString::size).sum();
  }
}
