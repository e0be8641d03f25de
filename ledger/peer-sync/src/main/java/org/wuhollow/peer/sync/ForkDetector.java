package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.Finality;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.Halt;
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
    /** Throws if too few peers supply the hash. */
    Hash getHash(long height) throws IOException, InterruptedException;
  }

  /** The hashes of committed blocks. */
  @FunctionalInterface
  interface StoredHashes {
    /** Calls {@code onHash} on any thread, or never if the hash is not available now. */
    void readHash(long height, Consumer<Hash> onHash);
  }

  /** {@code nodeId} has shown the header as its head, unless it is 0. */
  private record Origin(int nodeId, boolean isConfirmed, long shownTimeMs) {
    Origin(int nodeId, boolean isConfirmed) {
      this(nodeId, isConfirmed, Long.MAX_VALUE);
    }
  }

  private final Supplier<NetworkConfiguration> latestConfiguration;
  private final StoredHashes storedHashes;
  private final Consumer<Halt> onProof;
  private final ConcurrentNavigableMap<Long, Hash> blockHashByHeight =
      new ConcurrentSkipListMap<>();

  private final PendingHeads pendingHeads = new PendingHeads();

  /** Heads below the recorded blocks, until the hash at their height is available. */
  private final PendingHeads oldHeads = new PendingHeads();

  /** The index is the configuration's number. It is extended when a conflict needs it. */
  private final List<NetworkConfiguration> configurations = new ArrayList<>();

  /** The last conflicting head of each node. */
  private final Map<Integer, Hash> headHashByNodeId = new HashMap<>();

  private volatile @Nullable Fork fork;
  private volatile boolean isProven;

  ForkDetector(
      NetworkConfiguration genesis,
      Supplier<NetworkConfiguration> latestConfiguration,
      StoredHashes storedHashes,
      Consumer<Halt> onProof) {
    configurations.add(genesis);
    this.latestConfiguration = latestConfiguration;
    this.storedHashes = storedHashes;
    this.onProof = onProof;
  }

  /** Compares the block with the heads that were shown before it. Heights must be consecutive. */
  void recordBlock(long height, Hash blockHash) {
    blockHashByHeight.put(height, blockHash);
    blockHashByHeight.remove(height - RETAINED_BLOCK_COUNT);
    for (PendingHeads.Head head : pendingHeads.takeComparableHeads(height)) {
      checkHead(head.nodeId(), head.signed(), head.shownTimeMs());
    }
  }

  /** Returns whether a signed head contradicts the block that would be recorded next. */
  boolean contradictsPendingHead(long height, Hash blockHash) {
    for (PendingHeads.Head head : pendingHeads.listHeadsUpTo(height + 1)) {
      ByteString header = head.signed().getHeader();
      if (head.height() >= height
          && !blockHash.equals(
              head.height() == height
                  ? BlockHeader.computeHash(header)
                  : BlockHeader.decode(header).previousHash())
          && FinalityVerifier.hasCorrectSigner(latestConfiguration.get(), head.signed())) {
        return true;
      }
    }
    return false;
  }

  /** Forgets the heads above the recorded blocks that were last shown before a vouch. */
  void discardPendingHeads(long vouchTimeMs) {
    pendingHeads.removeHeadsShownBefore(vouchTimeMs);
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
      // Any node can show such a header, which must not make the snapshot depend on an old hash.
      if (findSigningConfiguration(latestConfiguration.get(), head.signed()) == null) {
        continue;
      }
      boolean isSuccessor = head.height() > snapshotHeight;
      Hash hash = hashes.getHash(Math.min(head.height(), snapshotHeight));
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
    previous.oldHeads.listHeads().forEach(oldHeads::addHead);
  }

  /** Compares the heads again for which no hash was available, as right after a snapshot. */
  void retryOldHeads() {
    oldHeads.listHeads().forEach(head -> checkHead(head.nodeId(), head.signed()));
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

  /** As {@link #checkHead(int, SignedHeader)}, for a head that a later vouch can give up. */
  void checkHead(int nodeId, SignedHeader signed, long shownTimeMs) {
    checkHeader(new Origin(nodeId, false, shownTimeMs), signed);
  }

  private void checkHeader(Origin origin, SignedHeader signed) {
    BlockHeader header;
    try {
      header = BlockHeader.decode(signed.getHeader());
    } catch (MalformedDataException _) {
      return;
    }
    var head =
        new PendingHeads.Head(
            origin.nodeId(), header.height(), header.timeMs(), origin.shownTimeMs(), signed);
    // Before the comparison, so that a block that is recorded meanwhile is not missed.
    if (origin.nodeId() != 0 && blockHashByHeight.ceilingKey(header.height()) == null) {
      pendingHeads.addHead(head);
    }
    Hash previousHash = blockHashByHeight.get(header.height() - 1);
    Hash blockHash = blockHashByHeight.get(header.height());
    if (previousHash != null || blockHash != null) {
      compareHashes(origin, signed, header, previousHash, blockHash);
    } else if (header.height() > 0 && blockHashByHeight.higherKey(header.height()) != null) {
      oldHeads.addHead(head);
      storedHashes.readHash(
          header.height() - 1, hash -> compareHashes(origin, signed, header, hash, null));
      storedHashes.readHash(
          header.height(),
          hash -> {
            oldHeads.removeHead(head);
            compareHashes(origin, signed, header, null, hash);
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
    NetworkConfiguration latest = latestConfiguration.get();
    NetworkConfiguration configuration = findSigningConfiguration(latest, signed);
    if (configuration == null) {
      return;
    }
    isProven =
        configuration.getNumber() == latest.getNumber()
            && (origin.isConfirmed()
                || FinalityVerifier.judgeHeader(latest, signed, recordHead(origin.nodeId(), signed))
                    .isAtLeast(Finality.PROVEN));
    if (!isProven && fork != null) {
      return;
    }
    List<Integer> signerIds = FinalityVerifier.listSignerIds(configuration, signed);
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

  /** Returns the nodes whose last conflicting head is {@code signed}, with {@code nodeId}. */
  private List<Integer> recordHead(int nodeId, SignedHeader signed) {
    Hash hash = BlockHeader.computeHash(signed.getHeader());
    headHashByNodeId.put(nodeId, hash);
    return headHashByNodeId.keySet().stream()
        .filter(id -> hash.equals(headHashByNodeId.get(id)))
        .toList();
  }

  /**
   * Returns the latest configuration, or else the header's own, if f + 1 of its orderers signed.
   */
  private synchronized @Nullable NetworkConfiguration findSigningConfiguration(
      NetworkConfiguration latest, SignedHeader signed) {
    if (FinalityVerifier.hasCorrectSigner(latest, signed)) {
      return latest;
    }
    NetworkConfiguration named =
        getConfiguration(latest, BlockHeader.decode(signed.getHeader()).configurationNumber());
    return FinalityVerifier.hasCorrectSigner(named, signed) ? named : null;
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
