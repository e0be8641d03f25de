package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;

/** Peers 1, 5 and 6 belong to one organization. */
class UpdateSelectorTest {
  private final TestChain chain = new TestChain();
  private final ByteString firstUpdate = chain.appendWindowUpdate(30).getPayloads(0);
  private final ByteString secondUpdate = chain.appendWindowUpdate(31).getPayloads(0);
  private final ByteString unorderedUpdate = new TestChain().appendWindowUpdate(40).getPayloads(0);
  private final Map<NodeDefinition, LedgerDescription> answers = new LinkedHashMap<>();

  @Test
  void ignoresAnApprovedUpdateThatLostToAnother() {
    List.of(1, 5, 6).forEach(peerId -> addAnswer(peerId, true, unorderedUpdate));
    List.of(2, 3).forEach(peerId -> addAnswer(peerId, true, firstUpdate, secondUpdate));
    assertThat(selectHash()).isEqualTo(chain.getConfiguration().getHash());
  }

  @Test
  void ignoresAnApprovedUpdateThatWasNeverOrdered() {
    addAnswer(1, true, unorderedUpdate);
    List.of(2, 3).forEach(peerId -> addAnswer(peerId, true));
    assertThat(selectHash()).isEqualTo(chain.getGenesis().getHash());
  }

  @Test
  void followsOnePeerIfTheOthersAreBehindOrServeInvalidUpdates() {
    List.of(1, 2).forEach(peerId -> addAnswer(peerId, false, secondUpdate));
    addAnswer(3, false);
    addAnswer(4, true, firstUpdate, secondUpdate);
    addHeadersOfOrderedUpdates(4);
    assertThat(selectHash()).isEqualTo(chain.getConfiguration().getHash());
  }

  @Test
  void ignoresAnUnorderedUpdateOfOneMemberWhileTheOthersAreDownOrNotReady() {
    List.of(1, 5).forEach(peerId -> addAnswer(peerId, true, unorderedUpdate));
    addHeadersOfOrderedUpdates(1);
    addAnswer(2, false);

    assertThat(selectHash()).isEqualTo(chain.getGenesis().getHash());
  }

  @Test
  void unorderedUpdateForALaterReleaseDoesNotStopThePeer() {
    var other = new TestChain();
    assertThatThrownBy(() -> other.appendUpdate(next -> next.setRulesVersion(99)))
        .isInstanceOf(UnsupportedVersionException.class);
    addAnswer(1, true, other.getBlock(1).getPayloads(0));

    assertThatCode(this::selectHash).doesNotThrowAnyException();
  }

  /** Before rules version 3, two signatures of four orderers make a valid header. */
  @ParameterizedTest
  @CsvSource({"12, 0", "14, 1"})
  void headerThatTheLiarsOfALargerSetCanSignNeedsAFurtherOrderer(
      int servingOrdererId, long expectedNumber) {
    TestChain oldChain = TestChain.createWithRulesVersion(2);
    Block block = oldChain.appendWindowUpdate(30);
    answers.put(
        oldChain.getGenesis().findOrderer(servingOrdererId),
        LedgerDescription.newBuilder()
            .addConfigurationUpdates(block.getPayloads(0))
            .addConfigurationHeaders(block.getSignedHeader().toBuilder().removeSignatures(2))
            .build());

    assertThat(UpdateSelector.applySupportedUpdates(oldChain.getGenesis(), 0, answers).getNumber())
        .isEqualTo(expectedNumber);
  }

  private void addAnswer(int peerId, boolean isReady, ByteString... updates) {
    answers.put(
        chain.getGenesis().findPeer(peerId),
        LedgerDescription.newBuilder()
            .setIsReady(isReady)
            .addAllConfigurationUpdates(List.of(updates))
            .build());
  }

  private void addHeadersOfOrderedUpdates(int peerId) {
    answers.computeIfPresent(
        chain.getGenesis().findPeer(peerId),
        (_, answer) ->
            answer.toBuilder()
                .addConfigurationHeaders(chain.getBlock(1).getSignedHeader())
                .addConfigurationHeaders(chain.getBlock(2).getSignedHeader())
                .build());
  }

  private Hash selectHash() {
    return UpdateSelector.applySupportedUpdates(chain.getGenesis(), 0, answers).getHash();
  }
}
