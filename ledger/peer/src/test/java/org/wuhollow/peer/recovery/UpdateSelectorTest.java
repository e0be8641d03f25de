package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.TestChain;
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
    assertThat(selectHash()).isEqualTo(chain.getConfiguration().getHash());
  }

  private void addAnswer(int peerId, boolean isReady, ByteString... updates) {
    answers.put(
        chain.getGenesis().findPeer(peerId),
        LedgerDescription.newBuilder()
            .setIsReady(isReady)
            .addAllConfigurationUpdates(List.of(updates))
            .build());
  }

  private Hash selectHash() {
    return UpdateSelector.applySupportedUpdates(chain.getGenesis(), answers).getHash();
  }
}
