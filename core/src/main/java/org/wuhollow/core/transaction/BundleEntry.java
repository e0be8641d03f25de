package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/** One position of a bundle. */
public sealed interface BundleEntry {
  /** Stands in for a transaction that was endorsed and then dropped. */
  record BareHash(Hash leafHash) implements BundleEntry {}

  /** A transaction, or with an empty {@code result} its cancellation. */
  record Transaction(ByteString salt, ByteString proposal, ByteString signature, ByteString result)
      implements BundleEntry {
    public Hash computeId(Hash networkId) {
      return Proposal.computeTransactionId(networkId, Proposal.computeNonce(salt), proposal);
    }

    public boolean isCancellation() {
      return result.isEmpty();
    }
  }

  static Hash computeLeafHash(Hash transactionId, ByteString signature, ByteString result) {
    return new Hasher(HashDomain.TRANSACTION_LEAF)
        .update(transactionId)
        .update(signature)
        .update(result)
        .finish();
  }
}
