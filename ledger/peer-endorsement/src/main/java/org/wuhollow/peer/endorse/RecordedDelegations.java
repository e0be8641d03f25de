package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.transaction.Authorization.InlineDelegation;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.transport.Budget;

/**
 * Resolves the position of an entry to its inline delegation, without verifying that. It caches
 * each delegation's first entry as it commits. Otherwise every endorser would read a whole block
 * for each pair of an identity and a client. Thread-safe.
 */
public final class RecordedDelegations {
  private static final int HEAP_BYTES_PER_POSITION = 192;
  private static final int HEAP_BYTES_PER_PREFIX = 64;

  private final BlockSource blocks;
  private final OrganizationCache<Long, InlineDelegation> delegationsByPosition;
  // A member can choose signatures with equal hash codes, so the key must be Comparable.
  private final OrganizationCache<Long, Boolean> signaturePrefixes;

  RecordedDelegations(BlockSource blocks, Budget cacheBudget) {
    this.blocks = blocks;
    delegationsByPosition = new OrganizationCache<>(cacheBudget);
    signaturePrefixes = new OrganizationCache<>(cacheBudget);
  }

  /** Returns the inline delegation of the entry at {@code position}, if that has a verdict. */
  public static @Nullable InlineDelegation readDelegation(
      BlockSource blocks, long position, long maxHeight) {
    long height = Versions.getHeight(position);
    if (height < Math.max(1, blocks.getFirstHeight()) || height > maxHeight) {
      return null;
    }
    int index = Versions.getTransactionIndex(position);
    try {
      for (StoredTransaction stored :
          StoredTransaction.decodeRange(blocks.readBlock(height), index, index + 1)) {
        if (stored.entry() != null
            && ValidityFlags.isFinal(stored.flag())
            && stored.entry().authorization() instanceof InlineDelegation inline) {
          return inline;
        }
      }
      return null;
    } catch (DamagedLogException e) {
      return null;
    }
  }

  /** Like {@link #readDelegation}, but reads the block only after a restart or an eviction. */
  @Nullable InlineDelegation findDelegation(int organizationId, long position, long maxHeight) {
    InlineDelegation cached = delegationsByPosition.get(organizationId, position);
    if (cached != null) {
      return cached;
    }
    InlineDelegation stored = readDelegation(blocks, position, maxHeight);
    return stored == null ? null : cacheDelegation(organizationId, position, stored);
  }

  /** Called by the committing thread only. */
  void recordBlock(CommittedBlock block) {
    for (CommittedTransaction transaction : block.transactions()) {
      InlineDelegation inline = transaction.inlineDelegation();
      if (inline != null && ValidityFlags.isFinal(transaction.flag())) {
        int organizationId = transaction.organizationId();
        long prefix = inline.signature().asReadOnlyByteBuffer().getLong();
        if (signaturePrefixes.get(organizationId, prefix) == null) {
          signaturePrefixes.put(organizationId, prefix, true, HEAP_BYTES_PER_PREFIX);
          cacheDelegation(organizationId, Versions.of(block.height(), transaction.index()), inline);
        }
      }
    }
  }

  /** Returns the cached copy. The signature of {@code inline} would retain its whole block. */
  private InlineDelegation cacheDelegation(
      int organizationId, long position, InlineDelegation inline) {
    var copy =
        new InlineDelegation(
            inline.expiryMs(), ByteString.copyFrom(inline.signature().toByteArray()));
    delegationsByPosition.put(organizationId, position, copy, HEAP_BYTES_PER_POSITION);
    return copy;
  }
}
