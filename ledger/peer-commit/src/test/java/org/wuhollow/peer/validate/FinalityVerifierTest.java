package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.block.Finality;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.SignedHeader;

/** Orderers 11 to 13 of four have signed block 1, and the network has since grown to seven. */
class FinalityVerifierTest {
  private final SignedHeader header;
  private final NetworkConfiguration genesis;
  private final NetworkConfiguration latest;

  FinalityVerifierTest() {
    var chain = new TestChain();
    chain.appendEmptyBlocks(1);
    chain.growToSevenOrderers();
    header = chain.getBlock(1).getSignedHeader();
    genesis = chain.getGenesis();
    latest = chain.getConfiguration();
  }

  @ParameterizedTest
  @CsvSource({
    "1, UNPROVEN, UNPROVEN",
    "2, FINAL_IF_CURRENT, UNPROVEN",
    "3, QUORUM, PROVEN",
    "4, QUORUM, PROVEN",
    "5, QUORUM, QUORUM"
  })
  void strengthFollowsTheNumberOfOrderers(
      int count, Finality expectedOfFour, Finality expectedOfSeven) {
    List<Integer> ordererIds = IntStream.range(11, 11 + count).boxed().toList();

    assertThat(FinalityVerifier.judgeAttesters(genesis, ordererIds)).isEqualTo(expectedOfFour);
    assertThat(FinalityVerifier.judgeAttesters(latest, ordererIds)).isEqualTo(expectedOfSeven);
  }

  @Test
  void peersRepetitionsAndWrongSignaturesDoNotCount() {
    SignedHeader padded =
        header.toBuilder()
            .addSignatures(header.getSignatures(0))
            .addSignatures(header.getSignatures(0).toBuilder().setNodeId(17))
            .build();
    int peerId = latest.getPeers().getFirst().getId();

    assertThat(FinalityVerifier.judgeHeader(latest, padded, List.of(peerId, 11, 14, 14)))
        .isEqualTo(Finality.PROVEN);
    assertThat(FinalityVerifier.judgeHeader(latest, padded, List.of(14, 15)))
        .isEqualTo(Finality.QUORUM);
  }

  @Test
  void peerNeedsAQuorumOfTheLatestOrderers() {
    assertThat(FinalityVerifier.isProvenBySignatures(header, genesis, genesis)).isTrue();
    assertThat(FinalityVerifier.isProvenBySignatures(header, genesis, latest)).isFalse();
  }

  @Test
  void ordererNeedsAQuorumOfAttestersForTwoSignaturesUnlessItKnowsAllUpdates() {
    SignedHeader old = header.toBuilder().removeSignatures(2).build();

    assertThat(FinalityVerifier.isProvenWithSenders(old, List.of(), genesis, latest, true))
        .isFalse();
    assertThat(FinalityVerifier.isProvenWithSenders(old, List.of(15), genesis, latest, true))
        .isTrue();
    assertThat(FinalityVerifier.isProvenWithSenders(old, List.of(15, 16), genesis, latest, false))
        .isFalse();
    assertThat(
            FinalityVerifier.isProvenWithSenders(old, List.of(15, 16, 17), genesis, latest, false))
        .isTrue();
  }
}
