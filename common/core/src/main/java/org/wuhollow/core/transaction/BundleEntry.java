package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/** One position of a bundle. */
public sealed interface BundleEntry {
  /** Stands in for a transaction that was endorsed and then dropped. */
  record BareHash(Hash leafHash) implements BundleEntry {}

  /**
   * A transaction, or with an empty {@code result} its cancellation.
   *
   * @param session empty unless the entry starts a {@link SessionRun}
   */
  record Transaction(
      ByteString salt,
      ByteString proposal,
      Authorization authorization,
      ByteString result,
      ByteString session)
      implements BundleEntry {

    public Transaction(
        ByteString salt, ByteString proposal, Authorization authorization, ByteString result) {
      this(salt, proposal, authorization, result, ByteString.EMPTY);
    }

    /** Creates a transaction that its identity signed directly. */
    public Transaction(
        ByteString salt, ByteString proposal, ByteString signature, ByteString result) {
      this(salt, proposal, new Authorization.Direct(signature), result);
    }

    public Hash computeId(Hash networkId) {
      return Proposal.computeTransactionId(networkId, Proposal.computeNonce(salt), proposal);
    }

    public boolean isCancellation() {
      return result.isEmpty();
    }
  }

  static Hash computeLeafHash(Hash transactionId, Authorization authorization, ByteString result) {
    return authorization instanceof Authorization.Direct(ByteString signature)
        ? computeLeafHash(transactionId, signature, result)
        : new Hasher(HashDomain.DELEGATED_LEAF)
            .update(transactionId)
            .update(authorization.encode())
            .update(result)
            .finish();
  }

  /**
   * {@code runDigest} is the session digest of a delegated entry in a {@link SessionRun}, or null.
   */
  static Hash computeLeafHash(
      Hash transactionId,
      Authorization authorization,
      ByteString result,
      @Nullable Hash runDigest) {
    return runDigest == null
        ? computeLeafHash(transactionId, authorization, result)
        : new Hasher(HashDomain.SHARED_LEAF)
            .update(runDigest)
            .update(transactionId)
            .update(authorization.encode())
            .update(result)
            .finish();
  }

  /** Returns the leaf hash of a transaction that its identity signed directly. */
  static Hash computeLeafHash(Hash transactionId, ByteString signature, ByteString result) {
    return new Hasher(HashDomain.TRANSACTION_LEAF)
        .update(transactionId)
        .update(signature)
        .update(result)
        .finish();
  }
}
