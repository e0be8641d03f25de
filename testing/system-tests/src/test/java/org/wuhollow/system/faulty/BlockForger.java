package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;

/** Makes forgeries with this orderer's key, a different kind at each call. Thread-safe. */
final class BlockForger {
  private final OrdererEnvironment environment;
  private final AtomicLong forgeryCount = new AtomicLong();

  BlockForger(OrdererEnvironment environment) {
    this.environment = environment;
  }

  Block forgeBlock(Block block) {
    Block.Builder copy = block.toBuilder();
    ByteString payload = block.getPayloads(0);
    switch ((int) (forgeryCount.getAndIncrement() % 5)) {
      case 0 -> copy.addPayloads(payload);
      case 1 -> copy.setPayloads(0, payload.substring(0, 1)).addPayloads(payload.substring(1));
      case 2 -> copy.setSignedHeader(forgeHeader(block.getSignedHeader(), 0));
      case 3 -> copy.getSignedHeaderBuilder().removeSignatures(0);
      default ->
          copy.getSignedHeaderBuilder()
              .addSignatures(
                  NodeSignature.newBuilder()
                      .setNodeId(environment.genesisConfiguration().getOrderers().getLast().getId())
                      .setSignature(createWrongSignature()));
    }
    return copy.build();
  }

  /** Returns another header, with this orderer's valid signature in place of each true one. */
  SignedHeader forgeHeader(SignedHeader original, long heightOffset) {
    BlockHeader header = BlockHeader.decode(original.getHeader());
    ByteString bytes =
        new BlockHeader(
                header.kind(),
                header.height() + heightOffset,
                header.configurationNumber()
                    + (heightOffset > 0 ? forgeryCount.incrementAndGet() % 2 : 0),
                header.timeMs() + 1,
                header.previousHash(),
                header.payloadDigests(),
                header.orderingMetadata())
            .encode();
    NodeSignature signature =
        NodeSignature.newBuilder()
            .setNodeId(environment.selfId())
            .setSignature(
                environment
                    .signer()
                    .sign(
                        SignatureDomain.BLOCK_HEADER,
                        BlockHeader.computeHash(bytes).toByteString()))
            .build();
    return SignedHeader.newBuilder()
        .setHeader(bytes)
        .addAllSignatures(Collections.nCopies(original.getSignaturesCount(), signature))
        .build();
  }

  ByteString createWrongSignature() {
    return environment.signer().sign(SignatureDomain.BLOCK_HEADER, ByteString.EMPTY);
  }
}
