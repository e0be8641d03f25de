package org.wuhollow.peer.session;

import io.grpc.Status;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.endorse.QueryEvaluator;
import org.wuhollow.peer.endorse.Requester;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.CallerVersion;
import org.wuhollow.transport.StreamWriter;

/** One client stream. Thread-safe. */
final class Session implements Requester {
  private static final Status OVER_BUDGET =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "the organization's unanswered requests exceed its share of the peer's memory");

  /** With one more query response, this leaves room in the writer's queue for other responses. */
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private final int organizationId;
  private final CallerVersion clientVersion;
  private final StreamWriter<SessionResponse> writer;
  private final LedgerView ledger;
  private final Budget.Lease requestMemory;
  private final @Nullable LoadMeter loadMeter;
  private final AtomicReference<Runnable> onClose = new AtomicReference<>(() -> {});
  private CollectorEndpoint.@Nullable Stream collectorStream;
  private volatile boolean hasQueried;
  private volatile boolean hasSubmitted;
  private volatile long lastSupportedNumber = -1;
  private volatile Runnable onKeyTurn = () -> {};
  private volatile long lastSentHeight;
  private volatile long lastSentConfigurationNumber;

  /** {@code loadMeter} is null for a client of another organization. */
  Session(
      int organizationId,
      CallerVersion clientVersion,
      StreamWriter<SessionResponse> writer,
      LedgerView ledger,
      Budget requestBudget,
      @Nullable LoadMeter loadMeter) {
    this.organizationId = organizationId;
    this.clientVersion = clientVersion;
    this.writer = writer;
    this.ledger = ledger;
    this.loadMeter = loadMeter;
    requestMemory = requestBudget.openLease(organizationId, () -> close(OVER_BUDGET));
  }

  @Override
  public int getOrganizationId() {
    return organizationId;
  }

  @Override
  public void sendKeyTurns(List<Hash> transactionIds) {
    onKeyTurn.run();
    SessionResponse.Builder notification = SessionResponse.newBuilder();
    transactionIds.forEach(id -> notification.addKeyTurns(id.toByteString()));
    sendNotification(notification);
  }

  void setOnKeyTurn(Runnable callback) {
    onKeyTurn = callback;
  }

  CallerVersion getClientVersion() {
    return clientVersion;
  }

  /** Returns the number of the last configuration that an outdated client can follow. */
  long getLastSupportedNumber(NetworkConfiguration unsupported) {
    // The rules version never falls, so the number is final.
    if (lastSupportedNumber < 0) {
      lastSupportedNumber =
          unsupported.listUpdates().stream()
              .map(signed -> UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration())
              .takeWhile(next -> next.getRulesVersion() <= clientVersion.maxRulesVersion())
              .count();
    }
    return lastSupportedNumber;
  }

  Budget.Lease getRequestMemory() {
    return requestMemory;
  }

  synchronized void forwardToCollector(CollectorEndpoint collector, PendingRequest request) {
    if (isClosed()) {
      return;
    }
    if (collectorStream == null) {
      collectorStream = collector.openStream(this::sendResponse);
    }
    hasSubmitted = true;
    collectorStream.receiveRequest(
        request.message(), () -> requestMemory.release(request.estimateHeapBytes()));
  }

  private synchronized void closeCollectorStream() {
    if (collectorStream != null) {
      collectorStream.close();
      collectorStream = null;
    }
  }

  /** Returns the window that the client is advised to use. */
  int getBundlingWindowMs() {
    return loadMeter == null ? 0 : loadMeter.getReport().getBundlingWindowMs();
  }

  void recordRequest(PendingRequest request) {
    EndorseRequest endorse = request.message().getEndorse();
    if (endorse.getProposalsCount() > 0 && !endorse.getProposals(0).getIsSimulation()) {
      hasSubmitted = true;
    } else if (endorse.getProposalsCount() > 0 || request.message().hasQuery()) {
      hasQueried = true;
    }
  }

  /** A client's second session, for queries and simulations, must not count as another client. */
  boolean isQuerySession() {
    return hasQueried && !hasSubmitted;
  }

  boolean isClosed() {
    return requestMemory.isClosed();
  }

  /** Returns whether the client's height would soon give its proposals a useless expiry. */
  boolean isOutdated(long height, NetworkConfiguration configuration) {
    return configuration.getNumber() > lastSentConfigurationNumber
        || height - lastSentHeight > configuration.getLimits().getExpiryWindowBlocks() / 8;
  }

  /** Blocks are published in groups, so an answer can be above the block that is announced. */
  void sendNotification(SessionResponse.Builder notification) {
    sendResponse(
        notification
            .setHeight(ledger.getHeight())
            .setConfigurationNumber(ledger.getConfiguration().getNumber()));
  }

  void sendResponse(SessionResponse.Builder response) {
    lastSentHeight = response.getHeight();
    lastSentConfigurationNumber = response.getConfigurationNumber();
    if (loadMeter != null) {
      response.setLoad(loadMeter.getReport());
    }
    boolean isAccepted =
        response.hasQuery() ? offerQueryResponse(response) : writer.offer(response.build());
    if (!isAccepted) {
      // Dropping a notification silently would leave its transaction pending forever.
      close(Status.RESOURCE_EXHAUSTED.withDescription("the client does not read its responses"));
    }
  }

  boolean hasBacklog() {
    return writer.getQueuedBytes() > MAX_BACKLOG_BYTES;
  }

  /** Other workers can have added to the backlog while the queries were evaluated. */
  private synchronized boolean offerQueryResponse(SessionResponse.Builder response) {
    if (hasBacklog()) {
      response.setQuery(QueryEvaluator.deferQueries(response.getQuery().getOutcomesCount()));
    }
    return writer.offer(response.build());
  }

  void close(Status status) {
    writer.fail(status);
    discard();
  }

  /** Frees what the session holds, for a call that has ended. */
  void discard() {
    writer.discard();
    requestMemory.close();
    closeCollectorStream();
    onClose.getAndSet(() -> {}).run();
  }

  /** {@code callback} runs once. */
  void setOnClose(Runnable callback) {
    onClose.set(callback);
  }
}
