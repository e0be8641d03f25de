package org.wuhollow.client;

import static org.wuhollow.client.CpuBoundNetwork.ORGANIZATION_COUNT;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.wuhollow.client.CpuBoundNetwork.Block;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.LoadReport;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusResponse;
import org.wuhollow.protocol.TransactionStatus;

/**
 * A peer whose validation and request workers share two cores. It mirrors the real peer's
 * HeightGate, FairQueue, ValidationPriority, UtilizationMeter and LoadMeter.
 */
final class CpuBoundPeer {
  // Two hyperthreads, less the work that does not depend on the load.
  private static final double CORE_COUNT = 1.5;
  private static final double VALIDATION_MS = 0.013;
  private static final double BUNDLE_VALIDATION_MS = 0.05;
  private static final double BARE_HASH_MS = 0.001;
  private static final double ENDORSEMENT_MS = 0.024;
  private static final double REQUEST_MS = 0.1;
  private static final int VALIDATION_THREAD_COUNT = 3;
  private static final int WORKER_COUNT = 4;
  private static final long MAX_HEIGHT_WAIT_MS = 500;
  private static final long MAX_WAIT_MS = 500;
  private static final long MAX_PAUSED_WAIT_MS = 250;
  private static final long MAX_SHEDDING_WAIT_MS = 50;
  private static final long MAX_TRANSITION_WAIT_MS = 2_500;
  private static final long TRANSITION_DURATION_MS = 10_000;
  private static final double ONE_THREAD_AGE_MS = 320;
  private static final long LATE_VERDICT_AGE_MS = 900;

  private record Request(Session session, SessionRequest message, long arrivalTimeMs) {}

  private record QueuedRequest(Request request, long enqueueTimeMs) {}

  private record ReceivedBlock(Block block, long arrivalTimeMs) {}

  private static final class Account {
    final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();
    int runningCount;
    double virtualTimeMs;
    final DecayingRate commitRate = new DecayingRate(1_500);
    long sheddingEndMs;
    int deficitPercent = 100;
  }

  private static final class Worker {
    Account account;
    Request request;
    double remainingCpuMs;
    double elapsedMs;
  }

  /** Scales the processor's speed, for a cold JVM or a merge. */
  double speedFactor = 1;

  long endorsedCount;

  private final CpuBoundNetwork network;
  private final SimulatedEventLoop loop;
  private final int organizationId;
  private final double speed;
  private final SplittableRandom random;
  private final ModelEndorser endorser;
  private final List<Account> accounts =
      Stream.generate(Account::new).limit(ORGANIZATION_COUNT + 1).toList();
  private final Account watchAccount = accounts.getFirst();
  private final double[] pauseEndMsByClass = new double[2];
  private final List<Worker> workers = Stream.generate(Worker::new).limit(WORKER_COUNT).toList();
  private final List<Request> gatedRequests = new ArrayList<>();
  private final Queue<ReceivedBlock> backlog = new ArrayDeque<>();
  private final Map<Long, Map<Session, StatusResponse.Builder>> notificationsByHeight =
      new HashMap<>();
  private final DecayingRate totalRate = new DecayingRate(1_500);
  private final DecayingRate bundleRate = new DecayingRate(3_000);
  private LoadReport loadReport = LoadReport.getDefaultInstance();
  private long height;
  private long transitionEndMs;
  private long deliveryTimeMs;
  private long collectionEndMs;
  private double noiseFactor = 1;
  private double validatedMs;
  private double virtualTimeMs;
  private double requestTimeMs;
  private int utilizationPercent;
  private int ownSessionCount;
  private int queuedCount;

  CpuBoundPeer(
      CpuBoundNetwork network, NodeDefinition node, double speed, SplittableRandom random) {
    this.network = network;
    this.loop = network.loop;
    this.organizationId = node.getOrganizationId();
    this.speed = speed;
    this.random = random;
    this.endorser = new ModelEndorser(network, node.getId());
  }

  Connector.RequestStream<SessionRequest> openSession(
      int callerId, long latencyMs, Connector.StreamListener<SessionResponse> listener) {
    ownSessionCount += callerId == organizationId ? 1 : 0;
    return new Session(callerId, latencyMs, listener);
  }

  void restart() {
    ownSessionCount = 0;
    transitionEndMs = loop.getTimeMs() + TRANSITION_DURATION_MS;
  }

  void deliverBlock(Block block) {
    long nowMs = loop.getTimeMs();
    deliveryTimeMs =
        Math.max(deliveryTimeMs, nowMs + random.nextLong(10, 30) + block.totalCount() / 40);
    loop.schedule(
        deliveryTimeMs - nowMs, () -> backlog.add(new ReceivedBlock(block, loop.getTimeMs())));
  }

  long getBacklogAgeMs() {
    return backlog.isEmpty() ? 0 : loop.getTimeMs() - backlog.element().arrivalTimeMs();
  }

  void runMillisecond() {
    long nowMs = loop.getTimeMs();
    if (nowMs % 250 == 0) {
      utilizationPercent = (int) (100 * requestTimeMs / 250 / 2);
      requestTimeMs = 0;
    }
    // Once a second on average, the host's load changes and the collector pauses.
    if (random.nextInt(1_000) == 0) {
      noiseFactor = random.nextDouble(0.85, 1.15);
      collectionEndMs = nowMs + (long) (20 * random.nextExponential());
    }
    if (nowMs < collectionEndMs) {
      return;
    }
    if (nowMs % 125 == 0) {
      serveGatedRequests();
    }
    int threadCount = backlog.isEmpty() ? 0 : VALIDATION_THREAD_COUNT;
    for (Worker worker : workers) {
      takeRequest(worker);
      threadCount += worker.request == null ? 0 : 1;
    }
    double coreSpeed = speed * speedFactor * noiseFactor;
    double threadSpeed = coreSpeed * Math.min(1, CORE_COUNT / Math.max(1, threadCount));
    double availableMs = coreSpeed * CORE_COUNT;
    for (Worker worker : workers) {
      availableMs -= runWorker(worker, threadSpeed);
    }
    validateBlocks(availableMs);
  }

  /** Returns the CPU time that {@code worker} takes in this millisecond. */
  private double runWorker(Worker worker, double threadSpeed) {
    double availableMs = threadSpeed;
    while (availableMs > 0 && worker.request != null) {
      double cpuMs = Math.min(availableMs, worker.remainingCpuMs);
      availableMs -= cpuMs;
      worker.remainingCpuMs -= cpuMs;
      worker.elapsedMs += cpuMs / threadSpeed;
      if (worker.remainingCpuMs <= 0) {
        handleRequest(worker.request);
        recordService(worker.account, worker.elapsedMs);
        worker.request = null;
        takeRequest(worker);
      }
    }
    return threadSpeed - availableMs;
  }

  private void recordService(Account account, double elapsedMs) {
    account.runningCount--;
    account.virtualTimeMs += elapsedMs * (account == accounts.get(organizationId) ? 8 : 1);
    requestTimeMs += elapsedMs;
    if (account != watchAccount) {
      long nowMs = loop.getTimeMs();
      int index = getClassIndex(account);
      double factor =
          Math.min(64, Math.pow(getBacklogAgeMs() / ONE_THREAD_AGE_MS, 3)) / (index == 0 ? 1 : 8);
      pauseEndMsByClass[index] =
          Math.min(
              nowMs + 500.0,
              Math.max(pauseEndMsByClass[index], nowMs - elapsedMs) + factor * elapsedMs);
    }
  }

  private int getClassIndex(Account account) {
    boolean isLate =
        account == accounts.get(organizationId) && getBacklogAgeMs() >= LATE_VERDICT_AGE_MS;
    return account.deficitPercent >= 5 && !isLate ? 1 : 0;
  }

  private boolean isPaused(Account account) {
    return account != watchAccount && pauseEndMsByClass[getClassIndex(account)] > loop.getTimeMs();
  }

  private void takeRequest(Worker worker) {
    if (worker.request != null || queuedCount == 0) {
      return;
    }
    Account next = null;
    for (Account account : accounts) {
      if (!account.requests.isEmpty()
          && !isPaused(account)
          && account.runningCount < WORKER_COUNT / 2
          && (next == null || account.virtualTimeMs < next.virtualTimeMs)) {
        next = account;
      }
    }
    if (next != null) {
      queuedCount--;
      next.runningCount++;
      virtualTimeMs = Math.max(virtualTimeMs, next.virtualTimeMs);
      worker.account = next;
      worker.request = next.requests.remove().request();
      worker.elapsedMs = 0;
      worker.remainingCpuMs = REQUEST_MS + ENDORSEMENT_MS * countOperations(worker.request);
    }
  }

  private int countOperations(Request request) {
    return request.message().getEndorse().getProposalsCount() * network.operationWeight;
  }

  private void admitRequest(Request request) {
    if (request.message().getMinHeight() > height) {
      gatedRequests.add(request);
      return;
    }
    long nowMs = loop.getTimeMs();
    Account account =
        request.message().hasStatus() ? watchAccount : accounts.get(request.session().callerId);
    if (account.requests.isEmpty()) {
      account.virtualTimeMs = Math.max(account.virtualTimeMs, virtualTimeMs);
    }
    account.requests.add(new QueuedRequest(request, nowMs));
    queuedCount++;
    int offeredCount = queuedCount;
    boolean isShedding = nowMs < account.sheddingEndMs;
    boolean isInTransition = nowMs < transitionEndMs;
    if (!isInTransition && (isShedding || isPaused(account))) {
      long maxWaitMs = isShedding ? MAX_SHEDDING_WAIT_MS : MAX_PAUSED_WAIT_MS;
      while (nowMs - account.requests.element().enqueueTimeMs() > maxWaitMs) {
        queuedCount--;
        refuseRequest(account.requests.remove().request(), Failure.Code.OVERLOADED);
      }
    } else if (account != watchAccount
        && nowMs - account.requests.element().enqueueTimeMs()
            > (isInTransition ? MAX_TRANSITION_WAIT_MS : MAX_WAIT_MS)) {
      queuedCount--;
      refuseRequest(account.requests.removeLast().request(), Failure.Code.OVERLOADED);
    }
    if (queuedCount < offeredCount && account == accounts.get(organizationId)) {
      account.sheddingEndMs = nowMs + 1_000;
    }
  }

  private void serveGatedRequests() {
    List<Request> requests = List.copyOf(gatedRequests);
    gatedRequests.clear();
    for (Request request : requests) {
      if (request.message().getMinHeight() > height
          && loop.getTimeMs() - request.arrivalTimeMs() > MAX_HEIGHT_WAIT_MS) {
        refuseRequest(request, Failure.Code.BEHIND);
      } else {
        admitRequest(request);
      }
    }
  }

  private void refuseRequest(Request request, Failure.Code code) {
    sendResponse(
        request,
        SessionResponse.newBuilder()
            .setFailure(Failure.newBuilder().setCode(code).setMessage(code.name())));
  }

  private void handleRequest(Request request) {
    if (request.message().hasEndorse()) {
      endorsedCount += countOperations(request);
      int queueTimeMs = (int) (loop.getTimeMs() - request.arrivalTimeMs());
      endorser.endorseProposals(
          request.message().getEndorse(),
          height,
          response ->
              sendResponse(
                  request,
                  SessionResponse.newBuilder().setEndorse(response).setQueueTimeMs(queueTimeMs)));
      return;
    }
    SessionResponse.Builder response = SessionResponse.newBuilder();
    for (var locator : request.message().getStatus().getTransactionsList()) {
      ByteString id = locator.getTransactionId();
      CpuBoundNetwork.Transaction transaction = network.transactionsById.get(id);
      Runnable notifier =
          () ->
              (transaction.height <= height
                      ? response.getStatusBuilder()
                      : getNotification(transaction.height, request.session()))
                  .addStatuses(
                      TransactionStatus.newBuilder()
                          .setTransactionId(id)
                          .setState(TransactionStatus.State.DECIDED)
                          .setFlag(transaction.flag)
                          .setHeight(transaction.height));
      if (transaction.height == 0) {
        transaction.orderingCallbacks.add(notifier);
      } else {
        notifier.run();
      }
    }
    sendResponse(request, response);
  }

  private StatusResponse.Builder getNotification(long blockHeight, Session session) {
    return notificationsByHeight
        .computeIfAbsent(blockHeight, _ -> new LinkedHashMap<>())
        .computeIfAbsent(session, _ -> StatusResponse.newBuilder());
  }

  private void sendResponse(Request request, SessionResponse.Builder response) {
    request.session().sendMessage(response.setRequestId(request.message().getRequestId()));
  }

  private void validateBlocks(double cpuMs) {
    validatedMs += cpuMs;
    while (!backlog.isEmpty()) {
      Block block = backlog.element().block();
      double costMs =
          VALIDATION_MS * block.totalCount()
              + BUNDLE_VALIDATION_MS * block.bundleCount()
              + BARE_HASH_MS * block.bareHashCount();
      if (validatedMs < costMs) {
        return;
      }
      validatedMs -= costMs;
      backlog.remove();
      commitBlock(block);
    }
    validatedMs = 0;
  }

  private void commitBlock(Block block) {
    long nowMs = loop.getTimeMs();
    height = block.height();
    totalRate.add(block.totalCount(), nowMs);
    bundleRate.add(block.bundleCount(), nowMs);
    double equalRate = totalRate.getPerSecond(nowMs) / ORGANIZATION_COUNT;
    for (int id = 1; id <= ORGANIZATION_COUNT; id++) {
      Account account = accounts.get(id);
      account.commitRate.add(block.counts()[id], nowMs);
      account.deficitPercent =
          (int) Math.max(0, 100 * (1 - account.commitRate.getPerSecond(nowMs) / equalRate));
    }
    loadReport =
        LoadReport.newBuilder()
            .setEqualShareDeficitPercent(accounts.get(organizationId).deficitPercent)
            .setSessionCount(ownSessionCount)
            .setBundlingWindowMs(
                (int) Math.clamp((bundleRate.getPerSecond(nowMs) - 800) / 4, 0, 276))
            .build();
    serveGatedRequests();
    Map<Session, StatusResponse.Builder> notifications = notificationsByHeight.remove(height);
    if (notifications != null) {
      notifications.forEach(
          (session, statuses) ->
              session.sendMessage(SessionResponse.newBuilder().setStatus(statuses)));
    }
  }

  private final class Session implements Connector.RequestStream<SessionRequest> {
    private final int callerId;
    private final long latencyMs;
    private final Connector.StreamListener<SessionResponse> listener;
    private final long handshakeEndMs;

    Session(int callerId, long latencyMs, Connector.StreamListener<SessionResponse> listener) {
      this.callerId = callerId;
      this.latencyMs = latencyMs;
      this.listener = listener;
      this.handshakeEndMs = loop.getTimeMs() + 6 * latencyMs;
    }

    @Override
    public boolean trySend(SessionRequest message) {
      loop.schedule(
          latencyMs + Math.max(0, handshakeEndMs - loop.getTimeMs()),
          () -> admitRequest(new Request(this, message, loop.getTimeMs())));
      return true;
    }

    @Override
    public void close() {}

    void sendMessage(SessionResponse.Builder builder) {
      if (callerId == organizationId) {
        builder.setLoad(loadReport);
      }
      SessionResponse response =
          builder
              .setHeight(height)
              .setUtilizationPercent(utilizationPercent)
              .setBacklogAgeMs((int) getBacklogAgeMs())
              .build();
      loop.schedule(latencyMs, () -> listener.onResponse(response));
    }
  }
}
