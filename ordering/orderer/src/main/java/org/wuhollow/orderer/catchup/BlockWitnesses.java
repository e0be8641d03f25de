package org.wuhollow.orderer.catchup;

import com.google.protobuf.ByteString;
import java.util.Collections;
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
import org.wuhollow.protocol.NodeSignature;

/**
 * The nodes that have sent each recent block. The orderers that may lie now, or removed ones, can
 * suffice to sign a block of an earlier configuration. So such a block needs a correct node among
 * its signers and senders. A header of rules version 1 or 2 with less than a quorum of signatures
 * needs a quorum of such witnesses: the latest known configuration may be outdated, and no later
 * one tolerates that many liars.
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
   * Returns whether the signers and senders of {@code block} include a correct node. Its signatures
   * must have been verified under {@code signing}, which is {@code latest} or precedes it.
   *
   * @param isLatestCurrent whether it is certain that no configuration follows {@code latest}
   */
  boolean hasCorrectWitness(
      Block block,
      NetworkConfiguration signing,
      NetworkConfiguration latest,
      boolean isLatestCurrent) {
    boolean hasQuorum = block.getSignedHeader().getSignaturesCount() >= signing.getHeaderQuorum();
    if (hasQuorum && signing.getNumber() == latest.getNumber()) {
      return true;
    }
    Set<Integer> nodeIds = listWitnessIds(block, signing, latest);
    List<Integer> ordererOwnerIds = listOwnerIds(nodeIds, latest::findOrderer);
    Set<Integer> peerOwnerIds = Set.copyOf(listOwnerIds(nodeIds, latest::findPeer));
    long furtherOwnerCount =
        peerOwnerIds.stream().filter(id -> !ordererOwnerIds.contains(id)).count();
    return ordererOwnerIds.size() + furtherOwnerCount >= latest.getHeaderSignatureThreshold()
        && (hasQuorum
            || isLatestCurrent
            || countRepresentedOrderers(ordererOwnerIds, peerOwnerIds, latest)
                >= latest.getHeaderQuorum());
  }

  /** Omits a signer whose key has been replaced, since the former key may have leaked. */
  private Set<Integer> listWitnessIds(
      Block block, NetworkConfiguration signing, NetworkConfiguration latest) {
    Set<Integer> nodeIds = new HashSet<>();
    block.getSignedHeader().getSignaturesList().stream()
        .map(NodeSignature::getNodeId)
        .filter(id -> Objects.equals(findSigningKey(signing, id), findSigningKey(latest, id)))
        .forEach(nodeIds::add);
    Hash hash = computeHash(block);
    hashesBySender.entrySet().stream()
        .filter(entry -> entry.getValue().contains(hash))
        .forEach(entry -> nodeIds.add(entry.getKey()));
    return nodeIds;
  }

  private static @Nullable ByteString findSigningKey(
      NetworkConfiguration configuration, int ordererId) {
    NodeDefinition orderer = configuration.findOrderer(ordererId);
    return orderer == null ? null : orderer.getSigningKey();
  }

  /**
   * A peer counts as all orderers of its organization, and at least as one. Otherwise the peers of
   * a few organizations with several orderers each could never replace a quorum.
   */
  private static long countRepresentedOrderers(
      List<Integer> ordererOwnerIds, Set<Integer> peerOwnerIds, NetworkConfiguration latest) {
    List<Integer> allOwnerIds =
        latest.getOrderers().stream().map(NodeDefinition::getOrganizationId).toList();
    return ordererOwnerIds.stream().filter(id -> !peerOwnerIds.contains(id)).count()
        + peerOwnerIds.stream()
            .mapToInt(id -> Math.max(1, Collections.frequency(allOwnerIds, id)))
            .sum();
  }

  private static List<Integer> listOwnerIds(
      Set<Integer> nodeIds, Function<Integer, @Nullable NodeDefinition> findNode) {
    return nodeIds.stream()
        .map(findNode)
        .filter(Objects::nonNull)
        .map(NodeDefinition::getOrganizationId)
        .toList();
  }

  static Hash computeHash(Block block) {
    return BlockHeader.computeHash(block.getSignedHeader().getHeader());
  }
}
