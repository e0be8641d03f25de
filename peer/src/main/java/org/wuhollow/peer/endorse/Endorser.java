package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Decides which proposals of a request this peer endorses. Thread-safe. */
public final class Endorser {
  /**
   * The decisions on one request.
   *
   * @param leafHashes those of the endorsed proposals, in order
   */
  public record Decisions(List<ProposalOutcome> outcomes, List<Hash> leafHashes) {}

  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  private final int organizationId;
  private final Authenticator authenticator;
  private final FunctionRunner runner;
  private final KeyClaims claims;

  public Endorser(
      int organizationId, Authenticator authenticator, FunctionRunner runner, KeyClaims claims) {
    this.organizationId = organizationId;
    this.authenticator = authenticator;
    this.runner = runner;
    this.claims = claims;
  }

  public boolean hasExactReaders() {
    return claims.hasExactReaders();
  }

  public Decisions executeProposals(
      LedgerSnapshot snapshot,
      int connectionOrganizationId,
      List<SignedProposal> proposals,
      long deadlineNanos) {
    Decisions decisions =
        new Decisions(new ArrayList<>(proposals.size()), new ArrayList<>(proposals.size()));
    int responseBytes = 0;
    for (SignedProposal signed : proposals) {
      ProposalOutcome.Builder outcome = ProposalOutcome.newBuilder();
      try {
        if (responseBytes > MAX_RESPONSE_BYTES) {
          throw new RequestFailure(Failure.Code.OVERLOADED, "the response is full");
        }
        RequestFailure.checkDeadline(deadlineNanos);
        decisions
            .leafHashes()
            .add(endorseProposal(snapshot, connectionOrganizationId, signed, outcome));
        responseBytes += outcome.getResult().size();
      } catch (RequestFailure e) {
        outcome.setFailure(e.getFailure());
      }
      decisions.outcomes().add(outcome.build());
    }
    return decisions;
  }

  /** Returns the leaf hash, and puts the result in {@code outcome} if the caller asked for it. */
  private Hash endorseProposal(
      LedgerSnapshot snapshot,
      int connectionOrganizationId,
      SignedProposal signed,
      ProposalOutcome.Builder outcome) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    Proposal proposal = FunctionRunner.decodeProposal(signed.getProposal(), configuration);
    Authenticator.checkConnection(proposal, connectionOrganizationId, configuration);
    if (signed.getNonce().size() != Hash.BYTES
        || signed.getSignature().size() != VerifyingKey.SIGNATURE_BYTES) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST, "a proposal needs a 32-byte nonce and a 64-byte signature");
    }
    Hash id =
        Proposal.computeTransactionId(
            configuration.getNetworkId(), Hash.fromBytes(signed.getNonce()), signed.getProposal());
    if (signed.getIsCancellation()) {
      // The connection is enough: the creator can have been revoked, and the timestamp can be old.
      Authenticator.checkConnection(proposal, organizationId, configuration);
      return BundleEntry.computeLeafHash(id, signed.getSignature(), ByteString.EMPTY);
    }
    TransactionResult result = executeProposal(snapshot, proposal, id, signed.getSignature());
    ByteString resultBytes = result.encode(proposal.arguments());
    checkSize(signed.getProposal().size() + resultBytes.size(), configuration);
    Hash leafHash = BundleEntry.computeLeafHash(id, signed.getSignature(), resultBytes);
    boolean hasExpectation = !signed.getExpectedLeafHash().isEmpty();
    if (hasExpectation && !signed.getExpectedLeafHash().equals(leafHash.toByteString())) {
      throw new RequestFailure(
          Failure.Code.RESULT_MISMATCH,
          configuration.getOrganizationName(organizationId)
              + " computed another result at height "
              + snapshot.getHeight()
              + describeReads(result));
    }
    claims.claimKeys(
        id,
        proposal,
        result,
        configuration.getGuardRules(proposal.contractId()),
        snapshot.getHeight());
    if (!hasExpectation) {
      outcome.setResult(resultBytes);
    }
    return leafHash;
  }

  private TransactionResult executeProposal(
      LedgerSnapshot snapshot, Proposal proposal, Hash id, ByteString signature) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    ContractDefinition contract = FunctionRunner.resolveContract(proposal, false, configuration);
    checkExpiry(proposal.expiryHeight(), snapshot);
    Authenticator.Creator creator =
        authenticator.authenticate(
            snapshot, proposal, SignatureDomain.PROPOSAL, id.toByteString(), signature);
    checkReference(proposal, snapshot);
    SimulationResult simulation =
        runner.runFunction(snapshot, contract, proposal, creator.roles(), id.toByteArray());
    return ResultConverter.convertResult(
        simulation, contract, creator.identityVersion(), configuration);
  }

  /** The caller's or this peer's height is stale in either case, so a new proposal can succeed. */
  private static void checkExpiry(long expiryHeight, LedgerSnapshot snapshot) {
    long nextHeight = snapshot.getHeight() + 1;
    long maxHeight = nextHeight + snapshot.getConfiguration().getLimits().getExpiryWindowBlocks();
    if (expiryHeight < nextHeight || expiryHeight > maxHeight) {
      throw new RequestFailure(
          Failure.Code.RESULT_MISMATCH,
          "expiry_height is " + expiryHeight + ", outside " + nextHeight + " to " + maxHeight);
    }
  }

  private static void checkReference(Proposal proposal, LedgerSnapshot snapshot) {
    StateEntry holder =
        proposal.reference().isEmpty() ? null : snapshot.get(proposal.createReferenceKey());
    if (holder != null) {
      long height = Versions.getHeight(holder.version());
      throw new RequestFailure(
          Failure.newBuilder()
              .setCode(Failure.Code.REFERENCE_COMMITTED)
              .setMessage("the reference was committed at height " + height)
              .setReferenceHolder(
                  TransactionStatus.newBuilder()
                      .setTransactionId(holder.value())
                      .setState(TransactionStatus.State.DECIDED)
                      .setFlag(ValidityFlag.VALID)
                      .setHeight(height)
                      .setIndex(Versions.getTransactionIndex(holder.version())))
              .build());
    }
  }

  private static void checkSize(int transactionBytes, NetworkConfiguration configuration) {
    int maxBytes = configuration.getLimits().getMaxTransactionBytes();
    if (transactionBytes > maxBytes) {
      throw new RequestFailure(
          Failure.Code.REJECTED,
          "the proposal and its result have "
              + transactionBytes
              + " bytes; max_transaction_bytes is "
              + maxBytes);
    }
  }

  /** Names the most recently changed key, which is the likely cause of a mismatch. */
  private static String describeReads(TransactionResult result) {
    return result.keys().stream()
        .filter(entry -> entry.readVersion() > Versions.INITIAL)
        .max(Comparator.comparingLong(KeyEntry::readVersion))
        .map(
            entry ->
                "; key "
                    + StateKeys.getContractKey(entry.stateKey()).toStringUtf8()
                    + " last changed at height "
                    + Versions.getHeight(entry.readVersion()))
        .orElse("");
  }
}
