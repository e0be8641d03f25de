package org.wuhollow.peer.sync;

import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;

/**
 * Finds final headers that contradict this peer's recent blocks. A conflict only raises an alarm:
 * the peer cannot tell which chain the members will keep. Thread-safe.
 */
public final class ForkDetector {
  private static final Logger LOG = LoggerFactory.getLogger(ForkDetector.class);
  private static final int RETAINED_BLOCK_COUNT = 4096;

  /** A header that {@code signerIds} have signed implies {@code otherHash} at {@code height}. */
  public record Fork(long height, Hash localHash, Hash otherHash, List<Integer> signerIds) {
    public Map<String, Object> toMap() {
      return Map.of(
          "height",
          height,
          "local_hash",
          localHash.toHex(),
          "other_hash",
          otherHash.toHex(),
          "signer_ids",
          signerIds);
    }
  }

  private record LocalBlock(Hash blockHash, NetworkConfiguration nextConfiguration) {}

  private final ConcurrentMap<Long, LocalBlock> blocksByHeight = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Fork> firstFork = new AtomicReference<>();

  /** Heights must be consecutive. */
  void recordBlock(long height, Hash blockHash, NetworkConfiguration nextConfiguration) {
    blocksByHeight.put(height, new LocalBlock(blockHash, nextConfiguration));
    blocksByHeight.remove(height - RETAINED_BLOCK_COUNT);
  }

  @Nullable Fork findFork() {
    return firstFork.get();
  }

  /** Takes an unverified header, and checks its signatures only if it conflicts. */
  void checkHeader(SignedHeader signed) {
    try {
      BlockHeader header = BlockHeader.decode(signed.getHeader());
      LocalBlock parent = blocksByHeight.get(header.height() - 1);
      LocalBlock sibling = blocksByHeight.get(header.height());
      LocalBlock nearest = parent == null ? sibling : parent;
      if (nearest != null) {
        compareHash(
            header.height() - 1, header.previousHash(), signed, nearest.nextConfiguration());
        compareHash(
            header.height(),
            BlockHeader.computeHash(signed.getHeader()),
            signed,
            nearest.nextConfiguration());
      }
    } catch (MalformedDataException | UnsupportedVersionException _) {
      // Any node can produce a header that is not final.
    }
  }

  private void compareHash(
      long height, Hash otherHash, SignedHeader signed, NetworkConfiguration configuration) {
    LocalBlock local = blocksByHeight.get(height);
    if (local == null || local.blockHash().equals(otherHash) || findFork() != null) {
      return;
    }
    BlockVerifier.verifyHeader(configuration, signed);
    List<Integer> signerIds =
        signed.getSignaturesList().stream().map(NodeSignature::getNodeId).toList();
    if (firstFork.compareAndSet(null, new Fork(height, local.blockHash(), otherHash, signerIds))) {
      LOG.error(
          "The chain has forked: block {} is {} here, but orderers {} signed a chain in which it is {}."
              + " Stop the orderers, and audit them with the peers. Their SignedHeader in Base64: {}",
          height,
          local.blockHash(),
          signerIds,
          otherHash,
          Base64.getEncoder().encodeToString(signed.toByteArray()));
    }
  }
}
