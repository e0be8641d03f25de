package org.wuhollow.orderer.catchup;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Block;

/** The nodes that have sent each recent block. */
final class BlockSenders {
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

  List<Integer> listSenderIds(Block block) {
    Hash hash = computeHash(block);
    return hashesBySender.entrySet().stream()
        .filter(entry -> entry.getValue().contains(hash))
        .map(Map.Entry::getKey)
        .toList();
  }

  static Hash computeHash(Block block) {
    return BlockHeader.computeHash(block.getSignedHeader().getHeader());
  }
}
