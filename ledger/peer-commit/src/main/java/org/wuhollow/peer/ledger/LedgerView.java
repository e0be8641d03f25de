package org.wuhollow.peer.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;

/**
 * The committed ledger. Every method is thread-safe and none blocks a commit. A local I/O error is
 * an {@link java.io.UncheckedIOException}, never an answer.
 */
public interface LedgerView {
  /** The cause of a refusal while {@link #hasReadLease} is false. */
  String NO_READ_LEASE_MESSAGE =
      "the peer may have missed a revocation: within 5 s, it has reached the heads neither of all"
          + " other peers of its organization nor of enough orderers";

  /** Returns the highest published height. It never decreases. */
  long getHeight();

  /** Returns a block if it is readable. Starts no repair. */
  Optional<StoredBlock> findBlock(long height);

  /** Returns the configuration in force after {@link #getHeight}. */
  NetworkConfiguration getConfiguration();

  /** Pins the highest published height, at the cost of one atomic increment. */
  LedgerSnapshot acquireSnapshot();

  /**
   * Returns a transaction's status as of {@code height}. A verdict from a later block is ignored.
   * Reads from disk only if {@code expiryHeight} is 0 or at most {@link #getHeight}.
   *
   * @param expiryHeight the proposal's expiry height, or 0 if the caller does not know it
   * @param height a height that {@link #getHeight} or a snapshot has reported
   */
  TransactionStatus getTransactionStatus(Hash transactionId, long expiryHeight, long height);

  /**
   * Returns, in order, at most {@code maxCount} serialized SignedConfigurationUpdate messages that
   * follow the configuration numbered {@code knownNumber}.
   */
  List<ByteString> getConfigurationUpdates(long knownNumber, int maxCount);

  /** Returns the header of the block that installed a configuration, if that block is readable. */
  Optional<SignedHeader> findConfigurationHeader(long number);

  /** Returns the headers of the updates after {@code knownNumber}, up to an unreadable one. */
  default List<SignedHeader> listConfigurationHeaders(long knownNumber, int maxCount) {
    return LongStream.rangeClosed(knownNumber + 1, knownNumber + maxCount)
        .mapToObj(this::findConfigurationHeader)
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  /** Returns the height of the update that made configuration {@code number}, if that is known. */
  default OptionalLong findConfigurationHeight(long number) {
    return OptionalLong.empty();
  }

  /** Returns whether the peer has caught up with the network, and so may answer and endorse. */
  boolean isReady();

  /**
   * Returns whether the peer has every revocation that was confirmed to its organization 5 s ago.
   * Without this lease, it must return no ledger content to an identity.
   */
  boolean hasReadLease();

  /** Returns the rest of that lease, or 0. Costs more than {@link #hasReadLease}. */
  long getReadLeaseMs();

  /** Returns how long the oldest unpublished block has been in the pipeline, or 0 if none is. */
  long getBacklogAgeNanos();

  /** Registers a listener for all blocks that are published from now on. */
  void addCommitListener(CommitListener listener);
}
