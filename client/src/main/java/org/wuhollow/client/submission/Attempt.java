package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;

/** One transaction of an operation, with the result that the client's own organization endorsed. */
final class Attempt {
  final OpenOperation operation;
  final SaltedProposal proposal;
  final ByteString resultBytes;
  final TransactionResult result;
  final Hash leafHash;

  /**
   * While the attempt is pending: the bundle that is resubmitted for it, or for its cancellation.
   */
  @Nullable PendingBundle bundle;

  boolean isAwaitingCancellationEndorsement;

  /** Throws {@link MalformedDataException} if {@code resultBytes} is not a result. */
  Attempt(OpenOperation operation, SaltedProposal proposal, ByteString resultBytes) {
    this.operation = operation;
    this.proposal = proposal;
    this.resultBytes = resultBytes;
    this.result =
        TransactionResult.decode(Proposal.decode(proposal.message().getProposal()), resultBytes);
    this.leafHash = proposal.computeLeafHash(resultBytes);
  }

  /** Returns a height from which another peer can be expected to compute the same result. */
  long getReadHeight(long executionHeight) {
    if (!result.ranges().isEmpty()) {
      return executionHeight;
    }
    long version = Math.max(Versions.INITIAL, result.identityVersion());
    for (KeyEntry entry : result.keys()) {
      version = Math.max(version, entry.readVersion());
    }
    return Math.min(executionHeight, Versions.getHeight(version));
  }

  /** Returns whether the organization's endorser tracks claims on a key that passes the filter. */
  boolean hasArbitratedKey(
      NetworkConfiguration configuration, int organizationId, Predicate<KeyEntry> filter) {
    GuardRules rules = configuration.getGuardRules(operation.call.contractId());
    for (KeyEntry entry : result.keys()) {
      if (filter.test(entry) && rules.findArbiter(entry.stateKey()) == organizationId) {
        return true;
      }
    }
    return false;
  }

  boolean isPending() {
    return bundle != null;
  }
}
