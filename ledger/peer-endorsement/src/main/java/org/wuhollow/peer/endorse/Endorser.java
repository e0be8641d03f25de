package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.TransactionStatus;

/** Decides which proposals of a request this peer endorses. Thread-safe. */
public final class Endorser {
  /**
   * The decisions on one request.
   *
   * @param subsetDigest what to sign, or null if no proposal is endorsed
   * @param reservation the encoded reservation that the digest covers, or empty
   */
  public record Decisions(
      List<ProposalOutcome> outcomes, @Nullable Hash subsetDigest, ByteString reservation) {}

  /** What is known of an authenticated proposal before it changes this peer's memory. */
  private sealed interface Computation {}

  private record Cancellation(Authorization authorization) implements Computation {}

  private record FailedRun(Proposal proposal, RequestFailure failure) implements Computation {}

  private record FinishedRun(
      Proposal proposal,
      Authorization authorization,
      @Nullable Hash runDigest,
      ProposalRun run,
      ProposalRun.EncodedResult encoded)
      implements Computation {}

  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  private final int organizationId;
  private final LedgerView ledger;
  private final Authenticator authenticator;
  private final FunctionRunner runner;
  private final ReferenceChecker references;
  private final KeyClaims claims;
  private final Reservations reservations;

  public Endorser(
      int organizationId,
      LedgerView ledger,
      Authenticator authenticator,
      FunctionRunner runner,
      ReferenceChecker references,
      KeyClaims claims,
      Reservations reservations) {
    this.organizationId = organizationId;
    this.ledger = ledger;
    this.authenticator = authenticator;
    this.runner = runner;
    this.references = references;
    this.claims = claims;
    this.reservations = reservations;
  }

  public boolean hasExactReaders() {
    return claims.hasExactReaders();
  }

  /** Throws {@link RequestFailure} if the whole request is refused. */
  public Decisions executeProposals(
      LedgerSnapshot snapshot, Requester requester, EndorseRequest request, long deadlineNanos) {
    int rulesVersion = snapshot.getConfiguration().getMessage().getRulesVersion();
    if (rulesVersion < NetworkConfiguration.MIN_ENDORSED_RULES_VERSION) {
      throw new RequestFailure(
          Failure.Code.UNAVAILABLE,
          "the network has rules_version "
              + rulesVersion
              + ", and this release endorses only from version "
              + NetworkConfiguration.MIN_ENDORSED_RULES_VERSION
              + "; the members must approve the upgrade (see CHANGELOG.md)");
    }
    return new Execution(snapshot, requester, request).decideProposals(deadlineNanos);
  }

  /** The work on one request. */
  private final class Execution {
    private final LedgerSnapshot snapshot;
    private final NetworkConfiguration configuration;
    private final Requester requester;
    private final List<SignedProposal> proposals;
    private final CallBatch calls;
    private final List<Hash> ids;
    private final List<Hash> leafHashes;
    private final Reservations.Batch debits;
    private final RequestSessions sessions;
    private final AuthorityCheck authority;

    Execution(LedgerSnapshot snapshot, Requester requester, EndorseRequest request) {
      this.snapshot = snapshot;
      this.requester = requester;
      configuration = snapshot.getConfiguration();
      proposals = request.getProposalsList();
      calls = new CallBatch(runner, snapshot, proposals);
      authority = new AuthorityCheck(snapshot, references);
      ids = new ArrayList<>(proposals.size());
      leafHashes = new ArrayList<>(proposals.size());
      debits = reservations.startBatch(snapshot.getHeight());

      for (SignedProposal signed : proposals) {
        ids.add(computeId(configuration.getNetworkId(), signed));
      }
      sessions =
          new RequestSessions(
              authenticator, configuration, requester.getOrganizationId(), request, ids);
    }

    Decisions decideProposals(long deadlineNanos) {
      List<ProposalOutcome> outcomes = new ArrayList<>(proposals.size());
      IntFunction<Computation> computations =
          runner.scheduleTasks(
              proposals.size(),
              index -> {
                RequestFailure.checkDeadline(deadlineNanos);
                return computeProposal(index);
              },
              deadlineNanos);
      int responseBytes = 0;
      for (int i = 0; i < proposals.size(); i++) {
        try {
          if (responseBytes > MAX_RESPONSE_BYTES) {
            throw new RequestFailure(Failure.Code.OVERLOADED, "the response is full");
          }
          outcomes.add(decideProposal(proposals.get(i), ids.get(i), computations.apply(i)));
        } catch (RequestFailure e) {
          outcomes.add(ProposalOutcome.newBuilder().setFailure(e.getFailure()).build());
        }
        responseBytes += outcomes.getLast().getSerializedSize();
      }
      if (leafHashes.isEmpty()) {
        return new Decisions(outcomes, null, ByteString.EMPTY);
      }
      Hash digest = Endorsement.computeSubsetDigest(sessions.findRequestDigest(), leafHashes);
      Reservation reservation = debits.buildReservation();
      return reservation == null
          ? new Decisions(outcomes, digest, ByteString.EMPTY)
          : new Decisions(outcomes, reservation.computeDigest(digest), reservation.encode());
    }

    private Computation computeProposal(int index) {
      SignedProposal signed = proposals.get(index);
      CallBatch.Call call = calls.loadCall(index);
      Hash id = ids.get(index);
      Proposal proposal = call.proposal();
      Authenticator.checkConnection(proposal, requester.getOrganizationId(), configuration);
      Authorization authorization = decodeAuthorization(signed);
      if (signed.getIsCancellation()) {
        Authenticator.checkConnection(proposal, organizationId, configuration);
        authenticator.authenticateCancellation(snapshot, proposal, id, signed.getSignature());
        return new Cancellation(authorization);
      }
      checkExpiry(proposal.expiryHeight(), snapshot);
      Credential creator =
          authorization.isDelegated()
              ? authenticator.authenticateDelegation(
                  snapshot, proposal, authorization, sessions.getSession(index))
              : authenticator.authenticateSignature(
                  snapshot,
                  proposal,
                  SignatureDomain.PROPOSAL,
                  id.toByteString(),
                  signed.getSignature());
      if (proposal.isReferenceCall()) {
        Authenticator.checkConnection(proposal, organizationId, configuration);
      }
      var run =
          new ProposalRun(
              runner, signed, call, id, creator, proposal.organizationId() == organizationId);
      try {
        checkOwnProposal(run.getPlainProposal(), signed);
      } catch (RequestFailure e) {
        checkUnpublished(proposal, id);
        throw e;
      }
      FunctionRunner.checkProposalSize(signed.getProposal(), configuration);
      ProposalRun.EncodedResult encoded;
      try {
        encoded = run.computeResult();
      } catch (RequestFailure e) {
        checkUnpublished(proposal, id);
        return new FailedRun(proposal, e);
      }
      if (encoded.result().kind() == ResultKind.REJECTION) {
        checkUnpublished(proposal, id);
      }
      return new FinishedRun(proposal, authorization, sessions.findRunDigest(index), run, encoded);
    }

    /**
     * Must precede each answer with a plain message. A block publishes a proposal's signature, with
     * which a confined identity could otherwise read the creator's rejections.
     */
    private void checkUnpublished(Proposal proposal, Hash id) {
      if (proposal.organizationId() == organizationId) {
        TransactionStatus status =
            ledger.getTransactionStatus(id, proposal.expiryHeight(), snapshot.getHeight());
        if (status.getState() == TransactionStatus.State.DECIDED) {
          throw new RequestFailure(
              Failure.Code.INVALID_REQUEST,
              "transaction " + id.toHex() + " is already in block " + status.getHeight());
        }
      }
    }

    private ProposalOutcome decideProposal(
        SignedProposal signed, Hash id, Computation computation) {
      return switch (computation) {
        case Cancellation(Authorization authorization) -> {
          leafHashes.add(BundleEntry.computeLeafHash(id, authorization, ByteString.EMPTY));
          yield ProposalOutcome.getDefaultInstance();
        }
        case FailedRun(Proposal proposal, RequestFailure failure) -> {
          claims.withdrawOperation(proposal, signed.getOperationNumber());
          throw failure;
        }
        case FinishedRun finished -> endorseResult(signed, id, finished);
      };
    }

    private ProposalOutcome endorseResult(SignedProposal signed, Hash id, FinishedRun finished) {
      Proposal proposal = finished.proposal();
      ProposalRun.EncodedResult encoded = finished.encoded();
      if (!signed.getIsSimulation()) {
        Hash leafHash =
            BundleEntry.computeLeafHash(
                id, finished.authorization(), encoded.bytes(), finished.runDigest());
        var attempt =
            new KeyClaims.Attempt(
                id, proposal, signed.getOperationNumber(), requester, snapshot.getHeight());
        // A record that reads two hot keys hardly ever matches before both are claimed.
        boolean isRejection = encoded.result().kind() == ResultKind.REJECTION;
        if (isRejection) {
          claimKeys(signed, attempt, encoded.result());
        }
        checkExpectation(signed.getExpectedLeafHash(), leafHash, encoded.result());
        if (!isRejection) {
          claimKeys(signed, attempt, encoded.result());
        }
        List<Reservations.Outflow> outflows = finished.run().listOutflows(encoded.result());
        if (!outflows.isEmpty()) {
          debits.reserveOutflows(
              new Reservations.Attempt(
                  id,
                  proposal.expiryHeight(),
                  KeyClaims.identifyOperation(proposal, signed.getOperationNumber()),
                  requester),
              leafHashes.size(),
              outflows);
        }
        leafHashes.add(leafHash);
      }
      return signed.getExpectedLeafHash().isEmpty()
          ? ProposalOutcome.newBuilder()
              .setResult(encoded.bytes())
              .setSecrets(encoded.forwardedValues())
              .setRejectionMessage(encoded.rejectionMessage())
              .addAllRecentDebits(
                  signed.getHasConflicted()
                      ? RecentDebits.listRecentDebits(snapshot, encoded.result())
                      : List.of())
              .build()
          : ProposalOutcome.getDefaultInstance();
    }

    private void claimKeys(
        SignedProposal signed, KeyClaims.Attempt attempt, TransactionResult result) {
      IntFunction<GuardRules> rules = configuration::getGuardRules;
      if (result.kind() != ResultKind.REJECTION) {
        claims.claimKeys(attempt, result.keys(), rules);
        return;
      }
      if (signed.getIsRejectionContended()) {
        claims.claimRejectionKeys(
            attempt,
            result.keys().stream().filter(KeyEntry::isRead).toList(),
            stateKey -> mayClaimForRejection(attempt.proposal().organizationId(), stateKey),
            rules);
      }
      claims.withdrawOperation(attempt.proposal(), attempt.operationNumber());
    }

    /**
     * Any member can have a call on a rival's record rejected, which must not block that record, so
     * its turns end soon after the record's last change. A guard can block the changes anyway,
     * unless a majority can override it.
     */
    private boolean mayClaimForRejection(int creatorId, ByteString stateKey) {
      if (creatorId == organizationId || claims.hasRecentChange(stateKey)) {
        return true;
      }
      StateEntry entry = snapshot.get(stateKey);
      if (entry != null && entry.storedGuards().contains(NetworkConfiguration.MAJORITY_ID)) {
        return false;
      }
      OrganizationSet derivedGuards =
          configuration.getGuardRules(StateKeys.getContractId(stateKey)).deriveGuards(stateKey);
      return (derivedGuards != null && derivedGuards.contains(creatorId))
          || (entry != null && entry.storedGuards().contains(creatorId));
    }

    private void checkOwnProposal(Proposal proposal, SignedProposal signed) {
      if (proposal.organizationId() == organizationId) {
        authority.checkToken(proposal, signed.getTokenId());
        RequestFailure.throwIfPresent(references.checkReference(proposal, snapshot.getHeight()));
        if (!authenticator.areIdentitiesStable(proposal.checkedHeight(), snapshot)) {
          authority.checkHeight(proposal);
        }
      }
    }

    private void checkExpectation(ByteString expected, Hash leafHash, TransactionResult result) {
      if (!expected.isEmpty() && !expected.equals(leafHash.toByteString())) {
        throw new RequestFailure(
            Failure.Code.RESULT_MISMATCH,
            configuration.getOrganizationName(organizationId)
                + " computed another result at height "
                + snapshot.getHeight()
                + describeReads(result));
      }
    }
  }

  /** A proposal whose nonce is malformed gets an arbitrary ID, and is refused later. */
  private static Hash computeId(Hash networkId, SignedProposal signed) {
    return signed.getNonce().size() == Hash.BYTES
        ? Proposal.computeTransactionId(
            networkId, Hash.fromBytes(signed.getNonce()), signed.getProposal())
        : networkId;
  }

  private static Authorization decodeAuthorization(SignedProposal signed) {
    try {
      return Authorization.fromMessage(signed);
    } catch (MalformedDataException e) {
      throw new RequestFailure(Failure.Code.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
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
