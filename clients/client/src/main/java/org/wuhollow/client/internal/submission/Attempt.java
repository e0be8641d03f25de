package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SignedProposal;

/** One transaction of an operation, with the result that the client's own organization endorsed. */
final class Attempt {
  private static final int OVERHEAD_BYTES = 2_048;
  private static final int DECODED_KEY_OVERHEAD_BYTES = 192;

  final RoundOperation operation;
  final SaltedProposal proposal;
  final ByteString resultBytes;
  final TransactionResult result;
  final Hash leafHash;

  /** The message of a rejection whose record has it encrypted; otherwise empty. */
  final String rejectionMessage;

  /** The encrypted values that other organizations need to compute the result. */
  private final ByteString secrets;

  /**
   * While the attempt is pending: the bundle that is resubmitted for it, or for its cancellation.
   */
  @Nullable PendingBundle bundle;

  /** Empty at a collector, until the client discloses it. */
  ByteString salt;

  boolean isTracked;
  boolean isAwaitingCancellationEndorsement;

  private @Nullable SignedProposal endorsementMessage;

  /** Throws {@link MalformedDataException} if {@code outcome} has no result. */
  Attempt(RoundOperation operation, SaltedProposal proposal, ProposalOutcome outcome) {
    this(
        operation,
        proposal,
        outcome,
        TransactionResult.decode(proposal.content(), outcome.getResult()));
  }

  private Attempt(
      RoundOperation operation,
      SaltedProposal proposal,
      ProposalOutcome outcome,
      TransactionResult result) {
    this.operation = operation;
    this.proposal = proposal;
    this.salt = proposal.salt();
    this.resultBytes = outcome.getResult();
    this.secrets = outcome.getSecrets();
    this.rejectionMessage = outcome.getRejectionMessage();
    this.result = result;
    this.leafHash = proposal.computeLeafHash(resultBytes);
  }

  /**
   * Returns the entry with the same ID and empty result bytes. The identity signs it directly,
   * since one bundle cancels the transactions of several sessions.
   */
  Attempt createCancellation(NetworkConfiguration configuration) {
    Hash networkId = configuration.getNetworkId();
    SigningKey identityKey =
        getOwnOperation()
            .getCall()
            .identity()
            .selectSigningKey(configuration, proposal.content().organizationId());
    SaltedProposal signed =
        SaltedProposal.create(
            proposal.content(), List.of(), proposal.salt(), networkId, identityKey, null);
    return new Attempt(operation, signed, ProposalOutcome.getDefaultInstance(), result);
  }

  /**
   * Returns whether the transaction is invalid in every block of {@code configuration}, a successor
   * of its own, and of any later one: versions never fall.
   */
  boolean isVoidUnder(NetworkConfiguration configuration) {
    if (result.kind() == ResultKind.REJECTION) {
      return result.contractVersion() < configuration.getNumber();
    }
    ContractDefinition contract = configuration.findContract(proposal.content().contractId());
    return (contract != null && result.contractVersion() < contract.getVersion())
        || !result.composition().hasVersionsOf(configuration);
  }

  /** Returns the proposal as other organizations get it. */
  SignedProposal getEndorsementMessage() {
    if (endorsementMessage == null) {
      endorsementMessage =
          proposal
              .createMessage()
              .setOperationNumber(operation.getOperationNumber())
              .setRecordsRejection(result.kind() == ResultKind.REJECTION)
              .setIsRejectionContended(result.kind() == ResultKind.REJECTION)
              .setExpectedLeafHash(leafHash.toByteString())
              .setSecrets(secrets)
              .build();
    }
    return endorsementMessage;
  }

  /** Returns a height from which another peer can be expected to compute the same result. */
  long getReadHeight(long executionHeight) {
    if (!result.ranges().isEmpty()) {
      return executionHeight;
    }
    long version = Math.max(Versions.INITIAL, result.identityVersion());
    if (proposal.authorization() instanceof Authorization.RecordedDelegation(long position)) {
      version = Math.max(version, position);
    }
    for (KeyEntry entry : result.keys()) {
      version = Math.max(version, entry.readVersion());
    }
    return Math.min(executionHeight, Versions.getHeight(version));
  }

  /** Returns whether the organization's endorser tracks claims on a key that passes the filter. */
  boolean hasArbitratedKey(
      NetworkConfiguration configuration, int organizationId, Predicate<KeyEntry> filter) {
    for (KeyEntry entry : result.keys()) {
      GuardRules rules = configuration.getGuardRules(StateKeys.getContractId(entry.stateKey()));
      if (filter.test(entry) && rules.findArbiter(entry.stateKey()) == organizationId) {
        return true;
      }
    }
    return false;
  }

  /** Returns the contracts whose policies apply. */
  List<Integer> listContractIds() {
    return result.composition().isEmpty()
        ? List.of(proposal.content().contractId())
        : result.composition().parts().stream().map(Composition.Part::contractId).toList();
  }

  /**
   * Counts the copies in the arguments, the messages, the bundle and its cancellation, and the
   * decoded keys, which can be many times their encoding.
   */
  long estimateRetainedBytes() {
    long byteCount =
        OVERHEAD_BYTES + 4L * proposal.bytes().size() + 3L * resultBytes.size() + secrets.size();
    for (KeyEntry entry : result.keys()) {
      byteCount += DECODED_KEY_OVERHEAD_BYTES + entry.stateKey().size();
    }
    return byteCount;
  }

  boolean isPending() {
    return isTracked;
  }

  /** Must not be called at a collector. */
  OpenOperation getOwnOperation() {
    return (OpenOperation) operation;
  }

  /** {@code session} is empty unless the entry starts a run. */
  BundleEntry.Transaction createEntry(ByteString session) {
    return new BundleEntry.Transaction(
        salt, proposal.bytes(), proposal.authorization(), resultBytes, session);
  }
}
