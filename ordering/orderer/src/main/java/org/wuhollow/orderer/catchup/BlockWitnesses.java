package org.wuhollow.orderer.catchup;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;

/**
 * The nodes that have sent each recent block. The orderers that may lie now, or removed ones, can
 * suffice to sign a block of an earlier configuration. So such a block needs a correct node among
 * its signers and senders.
 */
final class BlockWitnesses {
  private static final int MAX_HASHES_PER_SENDER = 4 * BlockServer.MAX_RESPONSE_BLOCKS;

  private final Map<Integer, SequencedSet<Hash>> hashesBySender = new HashMap<>();

  void recordBlock(int senderId, Block block) {
    SequencedSet<Hash> hashes =
        hashesBySender.computeIfAbsent(senderId, _ -> new LinkedHashSet<>());
    hashes.addLast(computeHash(block));
    if (hashes.size() > MAX_HASHES_PER_SENDER) {
      hashes.removeFirst();
    }
  }

  /**
   * Counts the orderers of {@code latest}, and once the peers of each further organization. The
   * signatures of {@code block} must have been verified.
   */
  boolean hasCorrectWitness(Block block, NetworkConfiguration latest) {
    Hash hash = computeHash(block);
    Set<Integer> nodeIds = new HashSet<>();
    block.getSignedHeader().getSignaturesList().forEach(each -> nodeIds.add(each.getNodeId()));
    hashesBySender.entrySet().stream()
        .filter(entry -> entry.getValue().contains(hash))
        .forEach(entry -> nodeIds.add(entry.getKey()));
    List<Integer> ordererOwnerIds = listOwnerIds(nodeIds, latest::findOrderer);
    long peerOwnerCount =
        listOwnerIds(nodeIds, latest::findPeer).stream()
            .distinct()
            .filter(id -> !ordererOwnerIds.contains(id))
            .count();
    return ordererOwnerIds.size() + peerOwnerCount >= latest.getHeaderSignatureThreshold();
  }

  private static List<Integer> listOwnerIds(
      Set<Integer> nodeIds, Function<Integer, @Nullable NodeDefinition> findNode) {
    return nodeIds.stream()
        .map(findNode)
        .filter(Objects::nonNull)
        .map(NodeDefinition::getOrganizationId)
        .toList();
  }

  private static Hash computeHash(Block block) {
    return BlockHeader.computeHash(block.getSignedHeader().getHeader());
  }
}
