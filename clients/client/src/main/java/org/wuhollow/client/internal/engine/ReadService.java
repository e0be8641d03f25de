package org.wuhollow.client.internal.engine;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.Simulation;
import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.RetryingCall;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.submission.ContractCall;
import org.wuhollow.client.internal.submission.Outcomes;
import org.wuhollow.client.internal.submission.SealedCall;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.secret.Opening;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.SignedQuery;
import org.wuhollow.protocol.TransactionLocator;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.transport.BatchingWindow;

/** Sends queries in batches, and status requests, to the client's own peers in rotation. */
final class ReadService {
  // A range query can return 1,000 rows, and a peer answers a batch as a whole.
  private static final int MAX_BATCH_SIZE = 32;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(2);
  private static final long RETRY_DELAY_MS = 100;

  private interface OutcomeHandler {
    /** {@code leaseEndMs} is the earliest end of the peer's read lease, if it has stated that. */
    void handleOutcome(QueryOutcome outcome, long height, OptionalLong leaseEndMs);
  }

  private record OpenQuery(ContractCall contractCall, OpenCall<?> call, OutcomeHandler handler) {}

  private record Item(OpenQuery query, ByteString signature, long configurationNumber) {}

  private final EventLoop loop;
  private final Topology topology;
  private final ConfigurationFollower follower;
  private final BatchingWindow<OpenQuery> window;
  private final ReaderSignatures readerSignatures;
  private int nextPeerIndex;

  ReadService(Topology topology, ConfigurationFollower follower, RandomGenerator random) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.follower = follower;
    this.readerSignatures = new ReaderSignatures(loop, topology.getConfiguration().getNetworkId());
    this.window =
        loop.createWindow(
            MAX_BATCH_SIZE,
            queries ->
                ContractCall.groupByRuntime(
                        queries, OpenQuery::contractCall, topology.getConfiguration())
                    .forEach(this::signQueries));
    // Short-lived clients would otherwise all ask the same peer.
    this.nextPeerIndex = random.nextInt(Short.MAX_VALUE);
    window.setInterval(BATCH_INTERVAL);
  }

  void evaluate(ContractCall contractCall, OpenCall<QueryResult> call) {
    OutcomeHandler handler =
        (outcome, height, unusedLeaseEndMs) -> {
          if (!outcome.hasFailure()) {
            call.complete(new QueryResult(outcome.getValue(), height));
          }
        };
    var query = new OpenQuery(contractCall, call, handler);
    if (isApprovalQuery(contractCall)) {
      // No validator sees that a request was replaced. Its approval then carries this height too.
      topology.getHeightSurvey().surveyPeers(() -> window.add(query));
    } else {
      window.add(query);
    }
  }

  private boolean isApprovalQuery(ContractCall call) {
    return call.contractId() == StateKeys.IDENTITY_CONTRACT_ID
        && Objects.requireNonNull(topology.getConfiguration().findContract(call.contractId()))
            .getFunctions(call.functionId())
            .getName()
            .equals("get_approval");
  }

  /** {@code converter} also gets the {@link org.wuhollow.client.TokenStatus#validity}. */
  <T> void findOutcome(
      ContractCall referenceCall,
      OpenCall<T> call,
      BiFunction<Optional<Outcome.Settled>, Optional<Duration>, T> converter) {
    OutcomeHandler handler =
        (outcome, height, leaseEndMs) -> {
          Optional<Duration> validity =
              leaseEndMs.isEmpty()
                  ? Optional.empty()
                  : Optional.of(Duration.ofMillis(leaseEndMs.getAsLong() - call.getStartTimeMs()));
          Failure failure = outcome.getFailure();
          if (!outcome.hasFailure()) {
            call.complete(converter.apply(Optional.empty(), validity));
          } else if (failure.getIsOtherRequest()) {
            String message = Outcomes.describeReuse(referenceCall.reference(), failure);
            call.fail(new LedgerException(ErrorCode.REFERENCE_REUSED, message, height));
          } else if (failure.getCode() == Failure.Code.REFERENCE_COMMITTED) {
            call.complete(
                converter.apply(
                    Optional.of(Outcomes.fromHolder(failure, topology.getConfiguration(), 0)),
                    validity));
          }
        };
    var query = new OpenQuery(referenceCall, call, handler);
    if (TokenRevocations.namesToken(referenceCall.reference())) {
      // Without the other peers' heights, one that has missed the revocation could answer.
      topology.getHeightSurvey().awaitRecentSurvey(() -> window.add(query));
    } else {
      window.add(query);
    }
  }

  void simulate(ContractCall contractCall, OpenCall<Simulation> call) {
    new SimulationCall(contractCall, call).start();
  }

  void requestStatus(
      Hash transactionId,
      long expiryHeight,
      boolean trustsExpiry,
      OpenCall<TransactionStatus> call) {
    TransactionLocator locator =
        TransactionLocator.newBuilder()
            .setTransactionId(transactionId.toByteString())
            .setExpiryHeight(expiryHeight)
            .build();
    new StatusCall(topology, follower, nextPeerIndex++, locator, trustsExpiry, call).start();
  }

  private void handlePeerFailure(OpenCall<?> call, Failure failure) {
    if (failure.getCode() == Failure.Code.OVERLOADED
        && topology.getQueryGroup().defersRefusal(loop.getTimeMs() - call.getStartTimeMs())) {
      call.setProgress(failure.getMessage());
    } else {
      call.handleFailure(failure, 0);
    }
  }

  private PeerCall.Route createContractRoute(ContractCall contractCall, int peerIndex) {
    return topology
        .createQueryRoute(peerIndex)
        .withInstalledContract(contractCall.isInstalled(topology.getConfiguration()));
  }

  /** A peer that is behind may not know of an enrollment, or of an approval request. */
  private static boolean needsHeightSurvey(
      Failure failure, ContractCall contractCall, OpenCall<?> call, long surveyTimeMs) {
    boolean isUnknown =
        failure.getCode() == Failure.Code.UNAUTHORIZED
            || (failure.getCode() == Failure.Code.REJECTED
                && contractCall.contractId() == StateKeys.IDENTITY_CONTRACT_ID
                && !AtomicCalls.isReservedFunction(
                    contractCall.contractId(), contractCall.functionId()));
    return isUnknown && surveyTimeMs < call.getStartTimeMs();
  }

  private Failure interpretFailure(Peer peer, Failure failure, SessionResponse response) {
    Failures.recordClockSkew(peer, failure);
    return Failures.interpretStaleConfiguration(failure, response, topology.getConfiguration());
  }

  private void signQueries(List<OpenQuery> queries) {
    NetworkConfiguration configuration = topology.getConfiguration();
    readerSignatures.loadSignatures(
        queries.stream().map(query -> selectSigner(query.contractCall(), configuration)).toList(),
        signatures -> sendQueries(queries, signatures, configuration.getNumber()));
  }

  /** Returns an identity whose {@code signingKey} signs under {@code configuration}. */
  private ClientIdentity selectSigner(ContractCall call, NetworkConfiguration configuration) {
    ClientIdentity identity = call.identity();
    SigningKey key = identity.selectSigningKey(configuration, topology.getOrganizationId());
    return key.equals(identity.signingKey()) ? identity : new ClientIdentity(identity.name(), key);
  }

  /** An update after the signature's configuration can have replaced the admin key. */
  private static boolean needsNewSignature(
      Failure failure, SessionResponse response, long configurationNumber) {
    return failure.getCode() == Failure.Code.UNAUTHORIZED
        && response.getConfigurationNumber() > configurationNumber;
  }

  private void sendQueries(
      List<OpenQuery> queries, List<ReaderSignatures.Result> signatures, long configurationNumber) {
    List<Item> items = new ArrayList<>(queries.size());
    for (int index = 0; index < queries.size(); index++) {
      ReaderSignatures.Result signed = signatures.get(index);
      if (signed.failure() == null) {
        items.add(new Item(queries.get(index), signed.signature(), configurationNumber));
      } else {
        queries.get(index).call().fail(signed.failure());
      }
    }
    if (!items.isEmpty()) {
      new QueryCall(items, nextPeerIndex++, 0).start();
    }
  }

  private final class QueryCall extends RetryingCall {
    private List<Item> items;
    private int peerIndex;
    private final int missingHolderBlockCount;
    private long surveyTimeMs;
    private long requestTimeMs;

    QueryCall(List<Item> items, int peerIndex, int missingHolderBlockCount) {
      super(loop);
      this.peerIndex = peerIndex;
      this.missingHolderBlockCount = missingHolderBlockCount;
      this.items = items;
    }

    @Override
    protected @Nullable SessionRequest createRequest() {
      items = items.stream().filter(item -> item.query().call().isOpen()).toList();
      QueryRequest.Builder request = QueryRequest.newBuilder();
      surveyTimeMs = topology.getHeightSurvey().getCompletedStartTimeMs();
      requestTimeMs = loop.getTimeMs();
      // Each try has its own timestamp, since an outage can outlast the skew that peers accept.
      long timestampMs = loop.getWallClockMs();
      for (Item item : items) {
        Proposal proposal =
            item.query()
                .contractCall()
                .createProposal(topology.getOrganizationId(), timestampMs, 0, 0);
        request.addQueries(
            SignedQuery.newBuilder().setQuery(proposal.encode()).setSignature(item.signature()));
        if (TokenRevocations.isRevocationCall(proposal)) {
          request.setNeedsReadLease(true);
        }
      }
      return items.isEmpty() ? null : topology.createRequest().setQuery(request).build();
    }

    @Override
    protected PeerCall.Route createRoute() {
      return createContractRoute(items.getFirst().query().contractCall(), peerIndex++);
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      return response.getQuery().getOutcomesCount() == items.size();
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      boolean needsRetry = false;
      boolean needsSurvey = false;
      List<Item> forwardedItems = new ArrayList<>();
      List<OpenQuery> staleQueries = new ArrayList<>();
      OptionalLong leaseEndMs =
          response.getQuery().hasReadLeaseMs()
              ? OptionalLong.of(requestTimeMs + response.getQuery().getReadLeaseMs())
              : OptionalLong.empty();
      for (int index = 0; index < items.size(); index++) {
        QueryOutcome outcome = response.getQuery().getOutcomes(index);
        OpenQuery query = items.get(index).query();
        if (Failures.lacksHolderResult(outcome.getFailure())
            && missingHolderBlockCount + 1 < topology.getQueryGroup().getPeerCount()) {
          forwardedItems.add(items.get(index));
          continue;
        }
        if (needsNewSignature(
            outcome.getFailure(), response, items.get(index).configurationNumber())) {
          staleQueries.add(query);
          continue;
        }
        query.handler().handleOutcome(outcome, response.getHeight(), leaseEndMs);
        if (needsHeightSurvey(
            outcome.getFailure(), query.contractCall(), query.call(), surveyTimeMs)) {
          needsSurvey = true;
        } else if (query.call().isOpen()) {
          query
              .call()
              .handleFailure(
                  interpretFailure(peer, outcome.getFailure(), response), response.getHeight());
          needsRetry |= query.call().isOpen();
        }
      }
      if (!staleQueries.isEmpty()) {
        items = items.stream().filter(item -> !staleQueries.contains(item.query())).toList();
        follower.refresh(
            () -> staleQueries.stream().anyMatch(query -> query.call().isOpen()),
            () -> signQueries(staleQueries));
      }
      if (!forwardedItems.isEmpty()) {
        items = items.stream().filter(item -> !forwardedItems.contains(item)).toList();
        new QueryCall(
                forwardedItems,
                topology.getQueryGroup().getIndex(peer) + 1,
                missingHolderBlockCount + 1)
            .start();
      }
      if (needsSurvey) {
        topology.getHeightSurvey().surveyPeers(this::start);
      } else if (needsRetry) {
        loop.schedule(RETRY_DELAY_MS, this::start);
      }
    }

    @Override
    protected void onRetry(Failure failure) {
      follower.refreshInBackground();
      items.forEach(item -> handlePeerFailure(item.query().call(), failure));
    }
  }

  /** The proposal's nonce is the hash of no known salt, so nobody can order it. */
  private final class SimulationCall extends RetryingCall {
    private final ContractCall contractCall;
    private final OpenCall<Simulation> call;
    private @Nullable Proposal proposal;
    private long configurationNumber;
    private long surveyTimeMs;

    SimulationCall(ContractCall contractCall, OpenCall<Simulation> call) {
      super(loop);
      this.contractCall = contractCall;
      this.call = call;
    }

    @Override
    protected @Nullable SessionRequest createRequest() {
      if (!call.isOpen()) {
        return null;
      }
      surveyTimeMs = topology.getHeightSurvey().getCompletedStartTimeMs();
      configurationNumber = topology.getConfiguration().getNumber();
      SealedCall sealed = SealedCall.create(contractCall, topology.getConfiguration());
      proposal =
          sealed
              .call()
              .createProposal(
                  topology.getOrganizationId(),
                  loop.getWallClockMs(),
                  topology.computeExpiryHeight(),
                  0);
      Hash networkId = topology.getConfiguration().getNetworkId();
      Hash nonce = new Hash(0, 0, 0, 0);
      ByteString bytes = proposal.encode();
      Hash id = Proposal.computeTransactionId(networkId, nonce, bytes);
      ByteString signature;
      try {
        signature =
            selectSigner(contractCall, topology.getConfiguration())
                .signingKey()
                .sign(SignatureDomain.PROPOSAL, networkId, id);
      } catch (SignerException e) {
        call.fail(e);
        return null;
      }
      SignedProposal.Builder signed =
          SignedProposal.newBuilder()
              .setNonce(nonce.toByteString())
              .setProposal(bytes)
              .setSignature(signature)
              .addAllOpenings(Lists.transform(sealed.openings(), Opening::toMessage))
              .setIsSimulation(true);
      return topology
          .createRequest()
          .setEndorse(EndorseRequest.newBuilder().addProposals(signed))
          .build();
    }

    @Override
    protected PeerCall.Route createRoute() {
      return createContractRoute(contractCall, nextPeerIndex++);
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      return response.getEndorse().getOutcomesCount() == 1;
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      Proposal executed = Objects.requireNonNull(proposal);
      ProposalOutcome outcome = response.getEndorse().getOutcomes(0);
      if (!outcome.hasFailure()) {
        call.complete(
            new Simulation(
                TransactionResult.decode(executed, outcome.getResult()),
                response.getHeight(),
                response.getConfigurationNumber()));
      } else if (executed.expiryHeight() <= response.getHeight()) {
        // A new client has only now learned the height.
        start();
      } else if (response.getConfigurationNumber() > configurationNumber) {
        // An update can have replaced the admin key, or made a parameter secret.
        follower.refresh(call::isOpen, this::start);
      } else if (needsHeightSurvey(outcome.getFailure(), contractCall, call, surveyTimeMs)) {
        topology.getHeightSurvey().surveyPeers(this::start);
      } else {
        call.handleFailure(
            interpretFailure(peer, outcome.getFailure(), response), response.getHeight());
        loop.schedule(RETRY_DELAY_MS, this::start);
      }
    }

    @Override
    protected void onRetry(Failure failure) {
      follower.refreshInBackground();
      handlePeerFailure(call, failure);
    }
  }
}
