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

  @Test
  void headerOfAnUnknownFormatProvesNoUpdateAndStopsNoNode() {
    ByteString unknown = ByteString.fromHex("63").concat(header.encode().substring(1));
    SignedHeader signed = signHeader(unknown, 11, 12, 13).build();

    assertThatThrownBy(() -> BlockVerifier.verifyOrderedUpdate(network, BATCH, signed))
        .isInstanceOf(MalformedDataException.class);
  }

  private void assertRefused(Block.Builder block) {
    assertThatThrownBy(() -> verifyBlock(block)).isInstanceOf(MalformedDataException.class);
  }

  private BlockHeader verifyBlock(Block.Builder block) {
    return BlockVerifier.verifyBlock(network, block.build(), 1, network.getNetworkId());
  }

  private Block.Builder createBlock(int... signerIds) {
    return Block.newBuilder()
        .setSignedHeader(signHeader(header.encode(), signerIds))
        .addPayloads(BATCH);
  }

  private SignedHeader.Builder signHeader(ByteString headerBytes, int... signerIds) {
    SignedHeader.Builder signed = SignedHeader.newBuilder().setHeader(headerBytes);
    for (int id : signerIds) {
      signed.addSignatures(
          BlockVerifier.signHeader(
              network.getNetworkId(),
              BlockHeader.computeHash(headerBytes),
              id,
              ConfigurationFixture.createKey(id)));
    }
    return signed;
  }
}
