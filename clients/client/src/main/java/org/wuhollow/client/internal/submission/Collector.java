package org.wuhollow.client.internal.submission;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.HeightWaiter;
import org.wuhollow.client.internal.routing.LatencyEstimator;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.StoppableEventLoop;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.CollectRequest;
import org.wuhollow.protocol.CollectorEvent;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.transport.BatchingWindow;

/**
 * Runs the rounds of many small clients of one organization, inside one of its peers. It is a
 * client without keys: it has proposals executed and endorsed, offers the results, and orders a
 * transaction once its client has disclosed the salt. It stores nothing, since each client can
 * cancel its own transactions. See docs/reference/collectors.md.
 */
public final class Collector implements AutoCloseable {
  private static final int MAX_WINDOW_SIZE = 1_000;
  // Clients have taken a transaction over by then.
  private static final long MAX_OPERATION_AGE_MS = 15_000;
  private static final long SWEEP_INTERVAL_MS = 1_000;

  private final StoppableEventLoop loop;
  private final Connector connector;
  private final Topology topology;
  private final HeightWaiter heightWaiter;
  private final KeyTurns keyTurns;
  private final BundleSubmitter submitter;
  private final RoundContext context;
  private final CollectorLoad load;
  private final CollectorStall stall;
  private final BatchingWindow<RemoteRound> window;
  private final LatencyEstimator disclosureLatency = new LatencyEstimator();
  private final Set<CollectorSession> sessions = new LinkedHashSet<>();
  // Their submitted transactions are still being ordered.
  private final List<CollectorSession> closedSessions = new ArrayList<>();
  private List<CollectorSession> updatedSessions = new ArrayList<>();
  private boolean isSweepScheduled;
  private long overloadEndMs;

  /** Opens no connection before its first request. Uses {@code random} for jitter only. */
  public Collector(
      EventLoop sharedLoop,
      Connector connector,
      NetworkConfiguration configuration,
      String organizationName,
      RandomGenerator random) {
    this.loop = new StoppableEventLoop(sharedLoop);
    this.connector = connector;
    this.topology = new Topology(loop, connector, configuration, organizationName, random);
    var follower = new ConfigurationFollower(topology);
    var advice = new LoadAdvice(/* isCollector= */ true);
    var tracker = new StatusTracker(topology, follower, this::handleVerdict);
    this.heightWaiter = new HeightWaiter(topology, follower);
    this.keyTurns = new KeyTurns(loop, heightWaiter);
    this.submitter = new BundleSubmitter(topology, tracker, random, this::requestCancellations);
    this.context = new RoundContext(topology, follower, advice, new Listener());
    this.load = new CollectorLoad(topology, advice, sessions);
    this.stall = new CollectorStall(topology);
    this.window = loop.createWindow(MAX_WINDOW_SIZE, this::startRounds);
    List.of(load, tracker, advice, follower, heightWaiter).forEach(topology::addOwnPeerListener);
    topology.addPeerListener(keyTurns);
  }

  /** Thread-safe. {@code sender} runs on the collector's event loop, and must not block. */
  public CollectorSession openSession(Consumer<SessionResponse.Builder> sender) {
    var session = new CollectorSession(this, loop, sender);
    loop.execute(() -> addSession(session));
    return session;
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          loop.stop();
          connector.close();
        });
  }

  private void addSession(CollectorSession session) {
    if (sessions.isEmpty()) {
      topology.openConnections();
    }
    sessions.add(session);
  }

  void closeSession(CollectorSession session) {
    sessions.remove(session);
    closedSessions.add(session);
    session.listOperations().forEach(this::withdrawOperation);
    scheduleSweep();
  }

  void handleRequest(CollectorSession session, SessionRequest request) {
    CollectRequest collect = request.getCollect();
    if (!sessions.contains(session)) {
      return;
    }
    if (collect.getEndorse().getProposalsCount() > 0) {
      admitRound(session, collect, request.getMinHeight());
    } else if (collect.getDisclosuresCount() == 0) {
      session.prepareUpdate();
    }
    handleDisclosures(session, collect.getDisclosuresList());
  }

  void scheduleFlush(CollectorSession session) {
    if (updatedSessions.isEmpty()) {
      loop.execute(this::flushUpdates);
    }
    updatedSessions.add(session);
  }

  private void flushUpdates() {
    int credit = load.computeCredit();
    int windowMs = load.computeClientWindowMs(isOverloaded());
    List<CollectorSession> flushed = updatedSessions;
    updatedSessions = new ArrayList<>();
    flushed.forEach(session -> session.flushUpdate(topology, credit, windowMs, stall.isStalled()));
  }

  private boolean isOverloaded() {
    return loop.getTimeMs() < overloadEndMs;
  }

  private void admitRound(CollectorSession session, CollectRequest request, long minHeight) {
    load.recordRequest();
    if (!load.admitsRequest(session)) {
      CollectorEvent.Cause cause = createLimitCause().toMessage();
      refuseRequest(session, request, event -> event.setRetry(cause));
      return;
    }
    RemoteRound round;
    try {
      round = RemoteRound.decode(session, request, topology);
    } catch (MalformedDataException e) {
      // On the direct path, the client gets a peer's own answer.
      var cause = new RetryCause(RetryCause.Kind.UNAVAILABLE, String.valueOf(e.getMessage()), 0);
      refuseRequest(session, request, event -> event.setRetry(cause.toMessage()));
      return;
    }
    round.operations().forEach(added -> load.changeState(added, OperationState.EXECUTING, false));
    scheduleSweep();
    // The client's height is only its word, and must not become the collector's.
    heightWaiter.awaitHeight(
        minHeight,
        () -> round.operations().stream().anyMatch(operation -> !operation.isDone()),
        () -> {
          window.setInterval(
              Duration.ofMillis(load.updateWindow(topology.getConfiguration(), isOverloaded())));
          window.add(round);
        });
  }

  private void refuseRequest(
      CollectorSession session,
      CollectRequest request,
      UnaryOperator<CollectorEvent.Builder> kind) {
    Hash networkId = topology.getConfiguration().getNetworkId();
    for (SignedProposal message : request.getEndorse().getProposalsList()) {
      if (message.getNonce().size() == Hash.BYTES) {
        Hash id =
            Proposal.computeTransactionId(
                networkId, Hash.fromBytes(message.getNonce()), message.getProposal());
        session.sendEvent(
            kind.apply(CollectorEvent.newBuilder().setTransactionId(id.toByteString())));
      }
    }
  }

  private void startRounds(List<RemoteRound> rounds) {
    NetworkConfiguration configuration = topology.getConfiguration();
    List<RemoteRound> current = new ArrayList<>(rounds.size());
    for (RemoteRound round : rounds) {
      if (round.configurationNumber() != configuration.getNumber()) {
        restartUnderOtherConfiguration(round.operations());
      } else if (round.operations().stream().anyMatch(operation -> !operation.isDone())) {
        current.add(round);
      }
    }
    RemoteRound.groupByBundle(current, configuration.getLimits())
        .forEach(group -> startRound(group, configuration));
  }

  private void startRound(List<RemoteRound> rounds, NetworkConfiguration configuration) {
    List<RemoteOperation> operations =
        rounds.stream().flatMap(round -> round.operations().stream()).toList();
    if (!topology.getOwnGroup().tryStartEndorsement()) {
      RetryCause cause = createLimitCause();
      operations.forEach(operation -> context.listener().retry(operation, cause));
      return;
    }
    EndorseRequest.Builder request = EndorseRequest.newBuilder().setAcceptsEarlyResults(true);
    rounds.forEach(round -> round.addProposals(request));
    var content =
        new RoundContent(
            configuration,
            operations,
            operations.stream().map(operation -> operation.proposal).toList(),
            null,
            request.build(),
            rounds.getFirst().peerIndex());
    new ExecutionRound(context, content, new RoundOwner(operations, configuration)).start();
  }

  /** Whichever of client and collector is behind learns that from the other's message. */
  private void restartUnderOtherConfiguration(List<RemoteOperation> operations) {
    context.follower().refreshInBackground();
    String message = "the client and its collector have different configurations";
    var cause = new RetryCause(RetryCause.Kind.REROUTE, message, 0);
    operations.forEach(operation -> context.listener().retry(operation, cause));
  }

  private void handleDisclosures(
      CollectorSession session, List<CollectRequest.Disclosure> disclosures) {
    Set<OfferedBundle> answeredOffers = new LinkedHashSet<>();
    for (CollectRequest.Disclosure disclosure : disclosures) {
      ByteString id = disclosure.getTransactionId();
      ByteString salt = disclosure.getSalt();
      RemoteOperation operation =
          id.size() == Hash.BYTES ? session.findOperation(Hash.fromBytes(id)) : null;
      if (operation == null) {
        if (id.size() == Hash.BYTES && !salt.isEmpty()) {
          session.sendEvent(
              CollectorEvent.newBuilder().setTransactionId(id).setNeedsCancellation(true));
        }
        continue;
      }
      OfferedBundle offer = operation.offer;
      operation.offer = null;
      // A wrong salt would void the whole bundle.
      if (offer != null && operation.proposal.hasSalt(salt)) {
        Objects.requireNonNull(operation.attempt).salt = salt;
      } else {
        withdrawOperation(operation);
      }
      if (offer != null) {
        answeredOffers.add(offer);
      }
    }
    answeredOffers.forEach(offer -> offer.recordAnswer(session));
  }

  private void submitAttempts(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber) {
    for (Attempt attempt : endorsedSet.getAttempts(indexes)) {
      load.changeState((RemoteOperation) attempt.operation, OperationState.ORDERING, false);
    }
    submitter.submitTransactions(endorsedSet, indexes, configurationNumber);
  }

  private void handleVerdict(Attempt attempt, TransactionStatus status) {
    var operation = (RemoteOperation) attempt.operation;
    load.changeState(operation, OperationState.DONE, true);
    stall.recordVerdict();
    operation.session.prepareUpdate().getStatusBuilder().addStatuses(status);
  }

  /** Only its identity can sign the cancellation of a transaction. */
  private void requestCancellations(List<Attempt> attempts) {
    for (Attempt attempt : attempts) {
      var operation = (RemoteOperation) attempt.operation;
      endOperation(operation, operation.createEvent().setNeedsCancellation(true));
    }
  }

  /** Keeps a transaction whose salt the collector has, since its client may be waiting for it. */
  private void withdrawOperation(RemoteOperation operation) {
    if (operation.attempt == null || operation.attempt.salt.isEmpty()) {
      load.changeState(operation, OperationState.DONE, false);
    }
  }

  private RetryCause createLimitCause() {
    String message =
        "organization "
            + topology.getOwnGroup().getName()
            + " is overloaded (its collector's limit is reached)";
    return new RetryCause(RetryCause.Kind.LIMIT_REACHED, message, topology.getOrganizationId());
  }

  private void endOperation(RemoteOperation operation, CollectorEvent.Builder event) {
    if (!operation.isDone()) {
      load.changeState(operation, OperationState.DONE, false);
      if (operation.attempt != null && operation.attempt.isPending()) {
        submitter.tracker.forget(operation.attempt);
      }
      operation.session.sendEvent(event);
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_MS, this::sweepOperations);
    }
  }

  private void sweepOperations() {
    isSweepScheduled = false;
    closedSessions.removeIf(session -> session.listOperations().isEmpty());
    sessions.stream()
        .flatMap(session -> session.listOperations().stream())
        .filter(operation -> operation.state == OperationState.ORDERING)
        .min(Comparator.comparingLong(operation -> operation.startTimeMs))
        .ifPresent(this::checkStall);
    for (CollectorSession session : Iterables.concat(sessions, closedSessions)) {
      for (RemoteOperation operation : session.listOperations()) {
        scheduleSweep();
        if (loop.getTimeMs() - Math.max(operation.startTimeMs, stall.getDetectionTimeMs())
            > MAX_OPERATION_AGE_MS) {
          endOperation(operation, operation.createEvent().setNeedsCancellation(true));
        }
      }
    }
  }

  /**
   * A collector cannot tell a stall from its own loss of the orderers in an idle network. So one
   * client cancels a transaction: if that yields a block, there is no stall.
   */
  private void checkStall(RemoteOperation oldest) {
    stall.detectStall(oldest.startTimeMs);
    if (stall.isStalled()) {
      endOperation(oldest, oldest.createEvent().setNeedsCancellation(true));
    }
  }

  private final class RoundOwner implements ExecutionRound.Owner {
    private final List<RemoteOperation> operations;
    private final NetworkConfiguration configuration;

    RoundOwner(List<RemoteOperation> operations, NetworkConfiguration configuration) {
      this.operations = operations;
      this.configuration = configuration;
    }

    @Override
    public boolean tryRestart(SessionResponse response) {
      long latestNumber =
          Math.max(response.getConfigurationNumber(), topology.getConfiguration().getNumber());
      if (latestNumber > configuration.getNumber()) {
        restartUnderOtherConfiguration(operations);
      }
      return latestNumber > configuration.getNumber();
    }

    @Override
    public void handleRefusal(int index, Failure failure, long height, int nextPeerIndex) {
      RemoteOperation operation = operations.get(index);
      endOperation(
          operation,
          operation
              .createEvent()
              .setExecutionFailure(
                  CollectorEvent.ExecutionFailure.newBuilder()
                      .setFailure(failure)
                      .setHeight(height)
                      .setNextPeerIndex(nextPeerIndex)));
    }
  }

  private final class Listener implements RoundListener {
    @Override
    public void onExecuted(Attempt attempt) {
      var operation = (RemoteOperation) attempt.operation;
      if (load.getFreeBytes() == 0) {
        retry(operation, createLimitCause());
      } else if (!operation.isDone()) {
        load.changeState(operation, OperationState.ENDORSING, false);
        load.setRetainedBytes(operation, attempt.estimateRetainedBytes());
        refuseIfOverdue(operation, topology.getOrganizationId());
      }
    }

    @Override
    public long getFreeResultBytes() {
      return load.getFreeBytes();
    }

    @Override
    public void onDelay(RoundOperation delayed, RetryCause cause) {
      var operation = (RemoteOperation) delayed;
      refuseIfOverdue(operation, cause.organizationId());
      if (!operation.isDone() && !operation.isDelayReported) {
        operation.isDelayReported = true;
        operation.session.sendEvent(operation.createEvent().setDelay(cause.toMessage()));
      }
    }

    /** The client learns that from the cause of the retry. */
    @Override
    public void onDelegationRefused(RoundOperation operation, Authorization authorization) {}

    @Override
    public void submitBundle(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber) {
      new OfferedBundle(
              loop,
              endorsedSet,
              indexes,
              disclosureLatency,
              disclosed -> submitAttempts(endorsedSet, disclosed, configurationNumber))
          .sendOffers();
    }

    @Override
    public void regroup(List<? extends RoundOperation> operations, int peerIndex) {
      for (RoundOperation regrouped : operations) {
        var operation = (RemoteOperation) regrouped;
        endOperation(operation, operation.createEvent().setRegroupPeerIndex(peerIndex));
      }
    }

    @Override
    public void retry(RoundOperation retried, RetryCause cause) {
      var operation = (RemoteOperation) retried;
      Hash queuedId = cause.queuedId();
      endOperation(operation, operation.createEvent().setRetry(cause.toMessage()));
      if (cause.isOverload()) {
        overloadEndMs = loop.getTimeMs() + SWEEP_INTERVAL_MS;
      }
      if (queuedId != null) {
        keyTurns.awaitTurn(
            cause.getArbiterId(topology.getOrganizationId()),
            queuedId,
            () -> operation.session.prepareUpdate().addKeyTurns(queuedId.toByteString()));
      }
    }

    @Override
    public void refuseForFunds(RoundOperation refused, String message) {
      var operation = (RemoteOperation) refused;
      Failure.Builder failure =
          Failure.newBuilder().setCode(Failure.Code.FUNDS_UNAVAILABLE).setMessage(message);
      endOperation(operation, operation.createEvent().setRefusal(failure));
    }

    private void refuseIfOverdue(RemoteOperation operation, int awaitedId) {
      PeerGroup group = topology.getGroup(awaitedId);
      if (OverloadDeadline.isExceeded(loop.getTimeMs() - operation.startTimeMs, group)) {
        retry(
            operation,
            new RetryCause(
                RetryCause.Kind.LIMIT_REACHED, OverloadDeadline.describeCause(group), awaitedId));
      }
    }
  }
}
