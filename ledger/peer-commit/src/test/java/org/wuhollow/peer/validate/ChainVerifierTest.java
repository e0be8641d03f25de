package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;

class ChainVerifierTest {
  private final TestChain chain = new TestChain();
  private final ChainVerifier verifier =
      new ChainVerifier(0, chain.getGenesis().getNetworkId(), chain.getGenesis());

  @Test
  void blockHoldsAtMost65535Transactions() throws InvalidBlockException {
    ByteString fullBundle = new ByteWriter().writeUvarint(65_535).toByteString();
    verifier.verifyNextBlock(chain.appendBundles(List.of(fullBundle)));
    Block oversized = chain.appendBundles(List.of(fullBundle, ByteString.fromHex("01")));

    assertThatThrownBy(() -> verifier.verifyNextBlock(oversized))
        .hasMessage("the block declares 65536 transactions");
    assertThat(verifier.getHeight()).isEqualTo(1);
  }

  @Test
  void headProvesAHigherBlockOnlyWithTheSignaturesOfTheCurrentConfiguration() {
    SignedHeader next = chain.appendWindowUpdate(30).getSignedHeader();
    SignedHeader afterUpdate = chain.appendBundles(List.of()).getSignedHeader();

    assertThat(verifier.verifyHead(next)).isEqualTo(new ChainVerifier.FinalHead(1));
    assertThat(verifier.verifyHead(next.toBuilder().removeSignatures(0).build()))
        .isEqualTo(new ChainVerifier.InvalidHead());
    assertThat(verifier.verifyHead(afterUpdate))
        .isEqualTo(new ChainVerifier.LaterConfigurationHead());
  }
}
