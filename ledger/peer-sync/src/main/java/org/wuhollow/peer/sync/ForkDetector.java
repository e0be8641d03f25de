package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;

/**
 * Finds signed headers that contradict this peer's blocks. One halts the peer if so many of the
 * latest known orderers sign or show it that one of them is correct, whatever updates this peer has
 * missed. One with f + 1 signatures of any configuration raises an alarm, because its keys may be
 * retired, or those of the liars that a larger set tolerates. Thread-safe.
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

  /** The block hashes of a snapshot's chain. */
  @FunctionalInterface
  public interface SnapshotHashes {
    /** Returns no hash for a block that is offline at the other peers. */
    Optional<Hash> findHash(long height) throws IOException, InterruptedException;
  }

  /** {@code nodeId} has shown the header as its head, unless it is 0. */
  private record Origin(int nodeId, boolean isConfirmed) {}

  private final Supplier<NetworkConfiguration> latestConfiguration;
  private final BlockLookup storedBlocks;
  private final Consumer<Halt> onProof;
  private final ConcurrentNavigableMap<Long, Hash> blockHashByHeight =
      new ConcurrentSkipListMap<>();

  private final PendingHeads pendingHeads = new PendingHeads();

  /** The index is the configuration's number. It is extended when a conflict needs it. */
  private final List<NetworkConfiguration> configurations = new ArrayList<>();

  /** The last conflicting head of each orderer. */
  private final Map<Integer, Hash> headHashByOrdererId = new HashMap<>();

  private volatile @Nullable Fork fork;
  private volatile boolean isProven;

  ForkDetector(
      NetworkConfiguration genesis,
      Supplier<NetworkConfiguration> latestConfiguration,
      BlockLookup storedBlocks,
      Consumer<Halt> onProof) {
    configurations.add(genesis);
    this.latestConfiguration = latestConfiguration;
    this.storedBlocks = storedBlocks;
    this.onProof = onProof;
  }

  /** Compares the block with the heads that were shown before it. Heights must be consecutive. */
  void recordBlock(long height, Hash blockHash) {
    blockHashByHeight.put(height, blockHash);
    blockHashByHeight.remove(height - RETAINED_BLOCK_COUNT);
    for (PendingHeads.Head head : pendingHeads.takeComparableHeads(height)) {
      checkHead(head.nodeId(), head.signed());
    }
  }

  /**
   * Compares a snapshot's chain with the heads that its installation would skip, with the same
   * alarm or halt as in a replay of that chain.
   */
  public void checkSnapshot(long snapshotHeight, SnapshotHashes hashes)
      throws IOException, InterruptedException {
    for (PendingHeads.Head head : pendingHeads.listHeads()) {
      if (head.height() > snapshotHeight + 1 || isProven) {
        return;
      }
      boolean isSuccessor = head.height() > snapshotHeight;
      Hash hash = hashes.findHash(Math.min(head.height(), snapshotHeight)).orElse(null);
      compareHashes(
          new Origin(head.nodeId(), false),
          head.signed(),
          BlockHeader.decode(head.signed().getHeader()),
          isSuccessor ? hash : null,
          isSuccessor ? null : hash);
    }
  }

  public boolean isForkProven() {
    return isProven;
  }

  /** Takes the alarm of {@code previous}, and its heads above the last recorded block. */
  void copyEvidenceFrom(ForkDetector previous) {
    if (fork == null) {
      fork = previous.fork;
    }
    previous.pendingHeads.listHeads().stream()
        .filter(head -> head.height() > blockHashByHeight.lastKey())
        .forEach(pendingHeads::addHead);
  }

  @Nullable Fork findFork() {
    return fork;
  }

  /** Takes an unverified header, and checks its signatures only if it conflicts. */
  void checkHeader(SignedHeader signed) {
    checkHeader(new Origin(0, false), signed);
  }

  /** As {@link #checkHeader(SignedHeader)}, for a block that a correct node has confirmed. */
  void checkConfirmedHeader(SignedHeader signed) {
    checkHeader(new Origin(0, true), signed);
  }

  /**
   * As {@link #checkHeader(SignedHeader)}, for the head of {@code nodeId}. An orderer that shows a
   * header counts as its signer, since headers of release 0.2.0 have only f + 1 signatures.
   */
  void checkHead(int nodeId, SignedHeader signed) {
    checkHeader(new Origin(nodeId, false), signed);
  }

  private void checkHeader(Origin origin, SignedHeader signed) {
    BlockHeader header;
    try {
      header = BlockHeader.decode(signed.getHeader());
    } catch (MalformedDataException _) {
      return;
    }
    // Before the comparison, so that a block that is recorded meanwhile is not missed.
    if (origin.nodeId() != 0 && blockHashByHeight.ceilingKey(header.height()) == null) {
      pendingHeads.addHead(
          new PendingHeads.Head(origin.nodeId(), header.height(), header.timeMs(), signed));
    }
    Hash previousHash = blockHashByHeight.get(header.height() - 1);
    Hash blockHash = blockHashByHeight.get(header.height());
    if (previousHash != null || blockHash != null) {
      compareHashes(origin, signed, header, previousHash, blockHash);
    } else if (blockHashByHeight.higherKey(header.height()) != null) {
      storedBlocks.readBlock(
          header.height(),
          stored -> {
            ByteString local = stored.getBlock().getSignedHeader().getHeader();
            compareHashes(
                origin,
                signed,
                header,
                BlockHeader.decode(local).previousHash(),
                BlockHeader.computeHash(local));
          });
    }
  }

  private void compareHashes(
      Origin origin,
      SignedHeader signed,
      BlockHeader header,
      @Nullable Hash previousHash,
      @Nullable Hash blockHash) {
    Hash otherHash = BlockHeader.computeHash(signed.getHeader());
    if (previousHash != null && !previousHash.equals(header.previousHash())) {
      recordConflict(origin, signed, header.height() - 1, previousHash, header.previousHash());
    } else if (blockHash != null && !blockHash.equals(otherHash)) {
      recordConflict(origin, signed, header.height(), blockHash, otherHash);
    }
  }

  private synchronized void recordConflict(
      Origin origin, SignedHeader signed, long height, Hash localHash, Hash otherHash) {
    if (isProven) {
      return;
    }
    NetworkConfiguration configuration = latestConfiguration.get();
    if (HeaderSigners.reachThreshold(configuration, signed)) {
      isProven =
          origin.isConfirmed()
              || countWitnesses(configuration, origin.nodeId(), signed)
                  >= configuration.computeGrowthSafeThreshold();
      if (!isProven && fork != null) {
        return;
      }
    } else {
      configuration =
          getConfiguration(
              configuration, BlockHeader.decode(signed.getHeader()).configurationNumber());
      if (fork != null || !HeaderSigners.reachThreshold(configuration, signed)) {
        return;
      }
    }
    List<Integer> signerIds = HeaderSigners.listSignerIds(configuration, signed);
    String description =
        String.format(
            Locale.ROOT,
            "block %d is %s %s, but orderers %s signed a chain in which it is %s",
            height,
            localHash,
            blockHashByHeight.ceilingKey(height) == null ? "in a snapshot's chain" : "here",
            signerIds,
            otherHash);
    LOG.error(
        "{}: {}. Audit the orderers with the peers. Their SignedHeader in Base64: {}",
        isProven ? "The chain has forked" : "Lying orderers or retired keys have signed a fork",
        description,
        Base64.getEncoder().encodeToString(signed.toByteArray()));
    if (isProven) {
      onProof.accept(new Halt("the chain has forked: " + description, signed));
    }
    fork = new Fork(height, localHash, otherHash, signerIds);
  }

  /** Counts the orderers that have signed {@code signed}, or have shown it as their head. */
  private long countWitnesses(NetworkConfiguration configuration, int nodeId, SignedHeader signed) {
    Hash hash = BlockHeader.computeHash(signed.getHeader());
    if (configuration.findOrderer(nodeId) != null) {
      headHashByOrdererId.put(nodeId, hash);
    }
    List<Integer> signerIds = HeaderSigners.listSignerIds(configuration, signed);
    return configuration.getOrderers().stream()
        .map(NodeDefinition::getId)
        .filter(id -> signerIds.contains(id) || hash.equals(headHashByOrdererId.get(id)))
        .count();
  }

  /** Returns {@code latest} for a higher {@code number}. */
  private NetworkConfiguration getConfiguration(NetworkConfiguration latest, long number) {
    if (number < 0 || number >= latest.getNumber()) {
      return latest;
    }
    List<SignedConfigurationUpdate> updates = latest.listUpdates();
    while (configurations.size() <= number) {
      configurations.add(
          configurations.getLast().applyUpdate(updates.get(configurations.size() - 1)));
    }
    return configurations.get((int) number);
  }
}
