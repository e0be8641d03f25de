package org.wuhollow.peer.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.NodeDefinition;

/** Asks peers for block hashes, and finds those on which enough nodes agree. */
final class HashAgreement {
  private HashAgreement() {}

  /** The call returns the hashes that the peer supplies, by height. */
  static PeerConnections.Call<Map<Long, Hash>> createCall(BlockRange range) {
    return stub -> {
      BlockSummaryList list = stub.summarizeBlocks(range);
      Map<Long, Hash> hashes = new HashMap<>();
      for (int index = 0; index < list.getBlockHashesCount(); index++) {
        if (!list.getBlockHashes(index).isEmpty()) {
          hashes.put(range.getFirstHeight() + index, Hash.fromBytes(list.getBlockHashes(index)));
        }
      }
      return hashes;
    };
  }

  /** As {@link #createCall}, also for offline blocks, but only of the chain that has the anchor. */
  static PeerConnections.Call<Map<Long, Hash>> createAnchoredCall(
      long firstHeight, long lastHeight, long anchorHeight, Hash anchorHash) {
    return createCall(
        BlockRange.newBuilder()
            .setFirstHeight(firstHeight)
            .setLastHeight(lastHeight)
            .setAnchorHeight(anchorHeight)
            .setAnchorHash(anchorHash.toByteString())
            .build());
  }

  static Optional<Hash> findAgreedHash(
      long height,
      Map<NodeDefinition, Map<Long, Hash>> answers,
      Predicate<List<NodeDefinition>> includesCorrectNode) {
    Map<Hash, List<NodeDefinition>> nodesByHash =
        answers.entrySet().stream()
            .filter(answer -> answer.getValue().containsKey(height))
            .collect(
                Collectors.groupingBy(
                    answer -> answer.getValue().get(height),
                    Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
    return nodesByHash.entrySet().stream()
        .filter(entry -> includesCorrectNode.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
