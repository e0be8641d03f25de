package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.SessionRun;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.RecentDebit;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.SignedQuery;
import org.wuhollow.protocol.StatusResponse;
import org.wuhollow.protocol.TransactionLocator;
import org.wuhollow.protocol.TransactionStatus;

/** A peer that runs the counter contract on the fake ledger, with scripted faults. */
class FakePeer extends FakeNode<SessionRequest, SessionResponse> {
  private record Watch(TransactionLocator locator, Session session) {}

  final List<ByteString> executedNonces = new ArrayList<>();

  /** Failures to give, in turn, to single proposals. */
  final Queue<Failure.Code> scriptedFailures = new ArrayDeque<>();

  /** If set, fails each endorsement request as a whole. */
  Failure.Code requestFailure;

  /** Caps the height that the peer has committed. */
  long maxHeight = Long.MAX_VALUE;

  double serviceTimePerProposalMs;
  long heightExaggeration;
  long queryTransferTimeMs;
  boolean closesSessionOnQuery;
  boolean signsWrongly;
  boolean isRecovering;

  /** Unless null, each endorsement states it. */
  Reservation reservation;

  boolean checksAdminSignatures;
  boolean alwaysMismatches;
  boolean hasWrongClock;
  boolean lacksOldBlocks;

  /** The height from which the peer knows the identity. */
  long enrollmentHeight;

  boolean hasReadLease = true;
  int readLeaseMs = 5_000;

  /** Executes on the initial state. */
  boolean hasInitialState;

  long lastQueryTimestampMs;

  /** How long after KEY_BUSY the peer announces the turn. At 0, that overtakes the refusal. */
  long keyTurnDelayMs = 50;

  /** Delays the response to an endorsement request, but no other. */
  long executionTimeMs;

  /** How long a request waits for its root signature. */
  long rootDelayMs;

  /** Sends two partial responses, whatever the request accepts. */
  boolean sendsUnrequestedPartials;

  int proposalCount;
  int queryCount;
  int bundlingWindowMs;
  int reportedUtilizationPercent;

  /** Given with each result of a proposal that has conflicted. */
  List<RecentDebit> recentDebits = List.of();

  /** If set, the peer advises collectors, and passes collect requests here. */
  BiConsumer<SessionRequest, Session> collectorEndpoint;

  private final FakeLedger ledger;
  private final int peerId;
  private final SigningKey key;
  private final List<Watch> watches = new ArrayList<>();
  private final Map<ByteString, VerifyingKey> sessionKeys = new HashMap<>();
  private final Map<Delegation, ByteString> delegationSignatures = new HashMap<>();

  FakePeer(EventLoop loop, FakeLedger ledger, int peerId) {
    super(loop);
    this.ledger = ledger;
    this.peerId = peerId;
    this.key = TestConfigurations.createKey(peerId);
  }

  @Override
  double getServiceTimeMs(SessionRequest request) {
    return serviceTimePerProposalMs * request.getEndorse().getProposalsCount();
  }

  void notifyWatchers() {
    Map<Session, StatusResponse.Builder> notifications = new LinkedHashMap<>();
    watches.removeIf(
        watch -> {
          TransactionStatus status = getStatus(watch.locator());
          boolean isFinal = status.getState() != TransactionStatus.State.PENDING;
          if (isFinal) {
            notifications
                .computeIfAbsent(watch.session(), _ -> StatusResponse.newBuilder())
                .addStatuses(status);
          }
          return isFinal;
        });
    notifications.forEach(
        (session, statuses) -> session.respond(createResponse().setStatus(statuses).build()));
  }

  @Override
  void handleRequest(SessionRequest request, Session session) {
    if (request.hasCollect()) {
      collectorEndpoint.accept(request, session);
      return;
    }
    SessionResponse.Builder response = createResponse().setRequestId(request.getRequestId());
    if (isRecovering) {
      response.setHeight(0).setFailure(createFailure(Failure.Code.UNAVAILABLE));
    } else if (!hasReadLease && (request.hasQuery() || request.hasEndorse())) {
      response.setFailure(createFailure(Failure.Code.UNAVAILABLE));
    } else if (request.getMinHeight() > getHeight()) {
      response.setFailure(createFailure(Failure.Code.BEHIND));
    } else if (request.hasEndorse() && requestFailure != null) {
      response.setFailure(createFailure(requestFailure));
    } else if (request.getEndorse().getProposalsCount()
        > ledger.configuration.getLimits().getMaxBundleTransactions()) {
      response.setFailure(createFailure(Failure.Code.INVALID_REQUEST));
    } else if (request.hasEndorse()) {
      response.setEndorse(endorse(request.getEndorse(), session));
    } else if (request.hasQuery() && closesSessionOnQuery) {
      session.failStream("the client does not read its responses");
    } else if (request.hasQuery()) {
      session.addTransferTime(queryTransferTimeMs);
      request
          .getQuery()
          .getQueriesList()
          .forEach(query -> response.getQueryBuilder().addOutcomes(evaluate(query)));
      if (request.getQuery().getNeedsReadLease()) {
        response.getQueryBuilder().setReadLeaseMs(readLeaseMs);
      }
    } else if (request.hasStatus()) {
      response.setConfigurationNumber(ledger.getConfigurationNumberAt(getHeight()));
      for (TransactionLocator locator : request.getStatus().getTransactionsList()) {
        TransactionStatus status = getStatus(locator);
        response.getStatusBuilder().addStatuses(status);
        if (request.getStatus().getWatch()
            && status.getState() == TransactionStatus.State.PENDING) {
          watches.add(new Watch(locator, session));
        }
      }
    } else {
      // One at a time, as from a peer that truncates a long list.
      ledger.updates.stream()
          .skip(request.getConfiguration().getKnownNumber())
          .limit(1)
          .forEach(response.getConfigurationBuilder()::addUpdates);
      ledger.updateHeaders.stream()
          .skip(request.getConfiguration().getKnownNumber())
          .limit(1)
          .forEach(response.getConfigurationBuilder()::addHeaders);
    }
    if (collectorEndpoint != null) {
      response.getLoadBuilder().setCollectorPercent(100).setTransactionsPerSecond(15_000);
    }
    if (bundlingWindowMs != 0) {
      response.getLoadBuilder().setBundlingWindowMs(bundlingWindowMs);
    }
    if (executionTimeMs > 0 && request.hasEndorse()) {
      loop.schedule(executionTimeMs, () -> sendResponse(response, session));
      return;
    }
    if (rootDelayMs == 0 || !response.getEndorse().hasRootSignature()) {
      sendResponse(response, session);
      return;
    }
    if (request.getEndorse().getAcceptsEarlyResults() || sendsUnrequestedPartials) {
      SessionResponse partial =
          response
              .clone()
              .setIsPartial(true)
              .setEndorse(response.getEndorse().toBuilder().clearRootSignature())
              .build();
      for (int count = 0; count < (sendsUnrequestedPartials ? 2 : 1); count++) {
        session.respond(partial);
      }
      response.getEndorseBuilder().clearOutcomes();
    }
    loop.schedule(rootDelayMs, () -> sendResponse(response, session));
  }

  void sendResponse(SessionResponse.Builder response, Session session) {
    session.respond(response.build());
  }

  private long getHeight() {
    return Math.min(ledger.height, maxHeight);
  }

  private SessionResponse.Builder createResponse() {
    return SessionResponse.newBuilder()
        .setHeight(getHeight() + heightExaggeration)
        .setUtilizationPercent(reportedUtilizationPercent)
        .setConfigurationNumber(ledger.configuration.getNumber());
  }

  private TransactionStatus getStatus(TransactionLocator locator) {
    TransactionStatus verdict = ledger.verdicts.get(Hash.fromBytes(locator.getTransactionId()));
    if (locator.getExpiryHeight() == 0 && lacksOldBlocks) {
      return TransactionStatus.newBuilder().setTransactionId(locator.getTransactionId()).build();
    }
    long searchedHeight =
        locator.getExpiryHeight() == 0
            ? getHeight()
            : Math.min(getHeight(), locator.getExpiryHeight());
    if (verdict != null && verdict.getHeight() <= searchedHeight) {
      return verdict;
    }
    if (locator.getExpiryHeight() == 0) {
      return TransactionStatus.newBuilder()
          .setTransactionId(locator.getTransactionId())
          .setIsSearchComplete(true)
          .build();
    }
    boolean isExpired = locator.getExpiryHeight() <= getHeight();
    return TransactionStatus.newBuilder()
        .setTransactionId(locator.getTransactionId())
        .setState(isExpired ? TransactionStatus.State.EXPIRED : TransactionStatus.State.PENDING)
        .build();
  }

  private QueryOutcome evaluate(SignedQuery query) {
    queryCount++;
    Proposal proposal = Proposal.decode(query.getQuery());
    lastQueryTimestampMs = proposal.timestampMs();
    if (getHeight() < enrollmentHeight) {
      return QueryOutcome.newBuilder().setFailure(createFailure(Failure.Code.UNAUTHORIZED)).build();
    }
    if (hasWrongClock || proposal.isReferenceCall()) {
      Failure.Builder failure =
          hasWrongClock ? createFailure(Failure.Code.CLOCK_SKEW) : findHolder(proposal);
      return failure == null
          ? QueryOutcome.getDefaultInstance()
          : QueryOutcome.newBuilder().setFailure(failure).build();
    }
    String counterKey = proposal.arguments().getFirst().orElseThrow().toStringUtf8();
    long value = ledger.getCounter(counterKey).value();
    return value == 0
        ? QueryOutcome.newBuilder().setFailure(createFailure(Failure.Code.REJECTED)).build()
        : QueryOutcome.newBuilder().setValue(ByteString.copyFromUtf8(Long.toString(value))).build();
  }

  private EndorseResponse endorse(EndorseRequest request, Session session) {
    Hash networkId = ledger.configuration.getNetworkId();
    EndorseResponse.Builder response = EndorseResponse.newBuilder();
    List<Hash> leafHashes = new ArrayList<>();
    List<Hash> delegatedIds = new ArrayList<>();
    List<SignedProposal> proposals = request.getProposalsList();
    Queue<SessionRun> runs =
        new ArrayDeque<>(
            SessionRun.listRuns(proposals.size(), index -> proposals.get(index).getSession()));
    ByteString sessionBytes = request.getSession();
    Hash runDigest = null;
    for (SignedProposal signed : proposals) {
      proposalCount++;
      Hash id = computeId(signed);
      if (!signed.getSession().isEmpty()) {
        sessionBytes = signed.getSession();
        runDigest =
            verifySession(
                sessionBytes,
                runs.remove()
                    .listDelegatedIds(
                        index ->
                            proposals.get(index).getDelegation().isEmpty()
                                ? null
                                : computeId(proposals.get(index))));
      }
      ProposalOutcome.Builder outcome = execute(signed);
      Authorization authorization = new Authorization.Direct(signed.getSignature());
      if (!signed.getDelegation().isEmpty()) {
        authorization = Authorization.decode(signed.getDelegation());
        if (runDigest == null) {
          delegatedIds.add(id);
        }
        if (!isDelegationValid(
            Proposal.decode(signed.getProposal()), authorization, sessionBytes)) {
          outcome.setFailure(createFailure(Failure.Code.UNAUTHORIZED));
        }
      }
      if (checksAdminSignatures && !isSignedByAdmin(signed, id)) {
        outcome.setFailure(createFailure(Failure.Code.UNAUTHORIZED));
      }
      if (outcome.getFailure().getCode() == Failure.Code.KEY_BUSY) {
        announceTurn(id, session);
      }
      Hash leafHash =
          BundleEntry.computeLeafHash(
              id,
              authorization,
              outcome.getResult(),
              authorization.isDelegated() ? runDigest : null);
      if (!signed.getExpectedLeafHash().isEmpty()) {
        outcome.clearResult();
        if (!outcome.hasFailure()
            && (alwaysMismatches
                || !signed.getExpectedLeafHash().equals(leafHash.toByteString()))) {
          outcome.setFailure(createFailure(Failure.Code.RESULT_MISMATCH));
        }
      } else if (!signed.getIsCancellation()) {
        executedNonces.add(signed.getNonce());
      }
      if (!outcome.hasFailure()) {
        leafHashes.add(leafHash);
      }
      response.addOutcomes(outcome);
    }
    if (!leafHashes.isEmpty()) {
      Hash root =
          signsWrongly
              ? networkId
              : Endorsement.computeSubsetDigest(
                  verifySession(request.getSession(), delegatedIds), leafHashes);
      if (reservation != null) {
        root = reservation.computeDigest(root);
        response.getRootSignatureBuilder().setReservation(reservation.encode());
      }
      response
          .getRootSignatureBuilder()
          .setPeerId(peerId)
          .setLeafCount(1)
          .setSignature(key.sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, root));
    }
    return response.build();
  }

  private Hash computeId(SignedProposal signed) {
    return Proposal.computeTransactionId(
        ledger.configuration.getNetworkId(),
        Hash.fromBytes(signed.getNonce()),
        signed.getProposal());
  }

  private boolean isSignedByAdmin(SignedProposal signed, Hash id) {
    int organizationId = Proposal.decode(signed.getProposal()).organizationId();
    return VerifyingKey.fromBytes(
            ledger.configuration.findOrganization(organizationId).getAdminKeys(0))
        .verify(
            SignatureDomain.PROPOSAL,
            ledger.configuration.getNetworkId(),
            id,
            signed.getSignature());
  }

  private void announceTurn(Hash id, Session session) {
    Runnable announcement =
        () -> session.respond(createResponse().addKeyTurns(id.toByteString()).build());
    if (keyTurnDelayMs == 0) {
      announcement.run();
    } else {
      loop.schedule(keyTurnDelayMs, announcement);
    }
  }

  /** Returns the session digest, or null without a session. */
  private Hash verifySession(ByteString bytes, List<Hash> delegatedIds) {
    if (bytes.isEmpty()) {
      assertThat(delegatedIds).isEmpty();
      return null;
    }
    SessionSignature session = SessionSignature.decode(delegatedIds.size(), bytes);
    Hash idsDigest = session.computeIdsDigest(delegatedIds);
    VerifyingKey sessionKey =
        sessionKeys.computeIfAbsent(session.sessionKey(), VerifyingKey::fromBytes);
    assertThat(
            sessionKey.verify(
                SignatureDomain.SESSION,
                ledger.configuration.getNetworkId(),
                idsDigest,
                session.signature()))
        .isTrue();
    return session.computeSessionDigest(idsDigest);
  }

  private boolean isDelegationValid(
      Proposal proposal, Authorization authorization, ByteString session) {
    if (authorization instanceof Authorization.RecordedDelegation(long position)) {
      assertThat(Versions.getHeight(position)).isLessThanOrEqualTo(getHeight());
      return !lacksOldBlocks
          && isDelegationValid(
              proposal, ledger.transactionsByPosition.get(position).authorization(), session);
    }
    var inline = (Authorization.InlineDelegation) authorization;
    Delegation delegation =
        new Delegation(
            proposal.organizationId(),
            proposal.identity(),
            ledger.identityVersion,
            session.substring(0, VerifyingKey.BYTES),
            inline.expiryMs());
    // Ed25519 is deterministic.
    ByteString expectedSignature =
        delegationSignatures.computeIfAbsent(
            delegation,
            _ ->
                FakeNetwork.IDENTITY
                    .signingKey()
                    .sign(
                        SignatureDomain.DELEGATION,
                        ledger.configuration.getNetworkId(),
                        delegation.encode()));
    return delegation.isValidAt(proposal.timestampMs())
        && expectedSignature.equals(inline.signature());
  }

  /** Returns null if the proposal's reference is free. */
  private Failure.Builder findHolder(Proposal proposal) {
    Hash holderId = ledger.referenceHolders.get(proposal.reference());
    if (holderId == null) {
      return null;
    }
    TransactionStatus status = ledger.verdicts.get(holderId);
    var holder =
        ledger.transactionsByPosition.get(Versions.of(status.getHeight(), status.getIndex()));
    Proposal earlier = Proposal.decode(holder.proposal());
    return createFailure(Failure.Code.REFERENCE_COMMITTED)
        .setReferenceHolder(status)
        .setIsOtherRequest(
            !earlier.isReferenceCall()
                && !proposal.isReferenceCall()
                && !earlier.computeRequestHash().equals(proposal.computeRequestHash()))
        .setHolderProposal(holder.proposal())
        .setHolderResult(lacksOldBlocks ? ByteString.EMPTY : holder.result());
  }

  private ByteString createRecord(ResultKind kind, Proposal proposal, String message) {
    return TransactionResult.createRecord(
            kind, proposal.organizationId(), ledger.identityVersion, message)
        .encode();
  }

  private ProposalOutcome.Builder execute(SignedProposal signed) {
    ProposalOutcome.Builder outcome = ProposalOutcome.newBuilder();
    if (signed.getIsCancellation()) {
      return outcome;
    }
    Proposal proposal = Proposal.decode(signed.getProposal());
    if (hasWrongClock) {
      return outcome.setFailure(createFailure(Failure.Code.CLOCK_SKEW));
    }
    if (getHeight() < enrollmentHeight) {
      return outcome.setFailure(createFailure(Failure.Code.UNAUTHORIZED));
    }
    if (!scriptedFailures.isEmpty()) {
      return outcome.setFailure(createFailure(scriptedFailures.remove()));
    }
    if (proposal.expiryHeight() <= getHeight()) {
      return outcome.setFailure(createFailure(Failure.Code.RESULT_MISMATCH));
    }
    Failure.Builder holder = signed.getExpectedLeafHash().isEmpty() ? findHolder(proposal) : null;
    if (holder != null) {
      return outcome.setFailure(holder);
    }
    if (proposal.isReferenceCall()) {
      return outcome.setResult(createRecord(ResultKind.REFERENCE_CANCELLATION, proposal, ""));
    }
    ContractDefinition contract = ledger.configuration.findContract(proposal.contractId());
    Map<String, String> arguments =
        proposal.getNamedArguments(contract.getFunctions(proposal.functionId()));
    if (arguments.containsKey("refusal") && signed.getRecordsRejection()) {
      KeyEntry read = createResult(proposal, contract, arguments).keys().getFirst();
      return outcome.setResult(
          new TransactionResult(
                  0,
                  ledger.identityVersion,
                  OrganizationSet.of(proposal.organizationId()),
                  Stream.concat(
                          Stream.of(new KeyEntry(read.stateKey(), read.readVersion(), null)),
                          ledger.furtherRequiredOrganizations.toList().stream()
                              .map(id -> StateKeys.create(contract.getId(), "counter/" + id))
                              .map(key -> new KeyEntry(key, Versions.ABSENT, null)))
                      .toList(),
                  List.of(),
                  List.of(),
                  ByteString.copyFromUtf8(arguments.get("refusal")),
                  ResultKind.REJECTION,
                  TimeBounds.UNBOUNDED)
              .encode());
    }
    if (arguments.containsKey("refusal")) {
      return outcome.setFailure(
          createFailure(Failure.Code.REJECTED).setMessage(arguments.get("refusal")));
    }
    return outcome
        .setResult(createResult(proposal, contract, arguments).encode())
        .addAllRecentDebits(signed.getHasConflicted() ? recentDebits : List.of());
  }

  private TransactionResult createResult(
      Proposal proposal, ContractDefinition contract, Map<String, String> arguments) {
    FakeLedger.Counter counter =
        hasInitialState
            ? new FakeLedger.Counter(0, Versions.ABSENT)
            : ledger.getCounter(arguments.get("key"));
    int guardId = Integer.parseInt(arguments.getOrDefault("guard", "" + proposal.organizationId()));
    int payeeId = ledger.payeeIdsByKey.getOrDefault(arguments.get("key"), guardId);
    ByteString value =
        ByteString.copyFrom(new byte[Integer.parseInt(arguments.getOrDefault("value_bytes", "8"))]);
    KeyEntry entry =
        new KeyEntry(
            StateKeys.create(
                contract.getId(),
                (ledger.hasDebitKeys ? "counter-debit/" + guardId + "/" : "counter/")
                    + arguments.get("key")),
            counter.version(),
            new Change.Write(value, null));
    return new TransactionResult(
            contract.getVersion(),
            ledger.identityVersion,
            OrganizationSet.of(proposal.organizationId(), guardId, payeeId)
                .union(ledger.furtherRequiredOrganizations),
            List.of(entry),
            List.of(),
            List.of(),
            ByteString.copyFromUtf8(Long.toString(counter.value() + 1)))
        .withOverridableOrganizations(ledger.overridableGuards);
  }

  private static Failure.Builder createFailure(Failure.Code code) {
    return Failure.newBuilder().setCode(code).setMessage("scripted " + code);
  }
}
