package org.wuhollow.core.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationFixture;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;

class BlockVerifierTest {
  private static final ByteString BATCH = ByteString.fromHex("02020107020108");

  private final NetworkConfiguration network = ConfigurationFixture.createNetwork();
  private final BlockHeader header =
      new BlockHeader(
          BlockHeader.Kind.BATCHES,
          1,
          0,
          5,
          network.getNetworkId(),
          List.of(BlockHeader.computePayloadDigest(BATCH)),
          ByteString.EMPTY);

  @Test
  void acceptsBlockWithAQuorumOfOrderers() {
    assertThat(verifyBlock(createBlock(11, 12, 13))).isEqualTo(header);
  }

  @Test
  void refusesTooFewRepeatedAndPeerSignatures() {
    assertRefused(createBlock(11, 12));
    assertRefused(createBlock(11, 12, 12));
    assertRefused(createBlock(11, 12, 1));
  }

  @Test
  void refusesMovedBoundaryAndAddedPayload() {
    assertRefused(createBlock(11, 12, 13).setPayloads(0, ByteString.fromHex("02010103070108")));
    assertRefused(createBlock(11, 12, 13).addPayloads(BATCH));
  }

  private void assertRefused(Block.Builder block) {
    assertThatThrownBy(() -> verifyBlock(block)).isInstanceOf(MalformedDataException.class);
  }

  private BlockHeader verifyBlock(Block.Builder block) {
    return BlockVerifier.verifyBlock(network, block.build(), 1, network.getNetworkId());
  }

  private Block.Builder createBlock(int... signerIds) {
    SignedHeader.Builder signed = SignedHeader.newBuilder().setHeader(header.encode());
    for (int id : signerIds) {
      signed.addSignatures(
          BlockVerifier.signHeader(
              network.getNetworkId(),
              BlockHeader.computeHash(header.encode()),
              id,
              ConfigurationFixture.createKey(id)));
    }
    return Block.newBuilder().setSignedHeader(signed).addPayloads(BATCH);
  }
}
