package org.wuhollow.peer.session;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.endorse.Endorser;
import org.wuhollow.peer.endorse.QueryEvaluator;
import org.wuhollow.peer.endorse.RequestFailure;
import org.wuhollow.peer.endorse.RootSigner;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.QueryResponse;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** Executes admitted requests and sends their responses. Thread-safe. */
final class RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RequestHandler.class);

  /** The queue refuses on arrival. This catches a burst that arrived before the queue was old. */
  private static final long MAX_AGE_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * No call starts later than this after its request arrived. The last call can take 5 s more, and
   * the SDK waits 10 s for the response.
   */
  private static final long EXECUTION_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  private static final int MAX_UPDATES_PER_RESPONSE = 8;
  private static final int UPDATE_PAGE_BYTES = 2 << 20;

  /** Bounds the response to an outdated client, which repeats the error for each item. */
  private static final int MAX_REFUSED_ITEMS = 4_096;

  /** A shorter wait for the root does not justify a second response. */
  private static final long MIN_EARLY_RESULT_GAIN_MS = 3;

  private final LedgerView ledger;
  private final Endorser endorser;
  private final RootSigner signer;
  private final QueryEvaluator evaluator;
  private final StatusWatcher watcher;
  private final SessionMetrics metrics;
  private final UtilizationMeter utilizationMeter;

  RequestHandler(
      LedgerView ledger,
      Endorser endorser,
      RootSigner signer,
      QueryEvaluator evaluator,
      StatusWatcher watcher,
      SessionMetrics metrics,
      UtilizationMeter utilizationMeter) {
    this.ledger = ledger;
    this.endorser = endorser;
    this.signer = signer;
    this.evaluator = evaluator;
    this.watcher = watcher;
    this.metrics = metrics;
    this.utilizationMeter = utilizationMeter;
  }

  void handleRequest(PendingRequest request) {
    long startNanos = System.nanoTime();
    if (request.session().isClosed()) {
      return;
    }
    utilizationMeter.recordStart(startNanos);
    try {
      if (!request.isWatch() && startNanos - request.arrivalNanos() > MAX_AGE_NANOS) {
        throw new RequestFailure(
            Failure.Code.OVERLOADED, "the request waited too long in the peer's queue");
      }
      dispatchRequest(request);
    } catch (RequestFailure e) {
      sendFailure(request, e.getFailure().getCode(), e.getFailure().getMessage());
    } catch (RuntimeException e) {
      LOG.error("A {} request failed", request.message().getRequestCase(), e);
      sendFailure(
          request, Failure.Code.UNAVAILABLE, "the peer failed to process the request: " + e);
    } finally {
      utilizationMeter.recordEnd(System.nanoTime());
    }
    metrics.recordRequest(request, startNanos);
  }

  void sendFailure(PendingRequest request, Failure.Code code, String message) {
    metrics.recordFailure(code, request.countItems());
    sendResponse(
        request,
        SessionResponse.newBuilder()
            // A peer that catches up can be below a height that it reported before its restart.
            .setHeight(ledger.isReady() ? ledger.getHeight() : 0)
            .setFailure(Failure.newBuilder().setCode(code).setMessage(message)),
        ledger.getConfiguration());
  }

  private void dispatchRequest(PendingRequest request) {
    SessionRequest message = request.message();
    int organizationId = request.session().getOrganizationId();
    // A lease that is renewed later can rest on blocks that the snapshot lacks.
    OptionalLong leaseMs =
        message.getQuery().getNeedsReadLease()
            ? OptionalLong.of(ledger.getReadLeaseMs())
            : OptionalLong.empty();
    try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
      NetworkConfiguration configuration = snapshot.getConfiguration();
      SessionResponse.Builder response =
          SessionResponse.newBuilder()
              .setHeight(snapshot.getHeight())
              .setQueueTimeMs(
                  (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - request.arrivalNanos()));
      Optional<String> refusal = request.session().getClientVersion().findRefusal(configuration);
      // An outdated client still gets the verdicts of its transactions in flight.
      if (refusal.isPresent() && (message.hasEndorse() || message.hasQuery())) {
        // A client reads no outcome until it has the configuration that the response names.
        sendResponse(
            request,
            refuseItems(request, response, refusal.get()),
            request.session().getLastSupportedNumber(configuration));
        return;
      }
      switch (message.getRequestCase()) {
        case ENDORSE -> endorseProposals(request, snapshot, response);
        case QUERY -> {
          response.setQuery(
              request.session().hasBacklog()
                  ? QueryEvaluator.deferQueries(message.getQuery().getQueriesCount())
                  : evaluator.evaluateQueries(
                      snapshot,
                      organizationId,
                      message.getQuery().getQueriesList(),
                      request.arrivalNanos() + EXECUTION_TIMEOUT_NANOS));
          leaseMs.ifPresent(rest -> response.getQueryBuilder().setReadLeaseMs((int) rest));
          sendResponse(request, response, configuration);
        }
        case STATUS ->
            sendResponse(
                request,
                watcher.getStatuses(request.session(), message.getStatus()),
                configuration);
        case CONFIGURATION -> {
          long knownNumber =
              Math.clamp(message.getConfiguration().getKnownNumber(), 0, configuration.getNumber());
          sendResponse(request, response.setConfiguration(listUpdates(knownNumber)), configuration);
        }
        case COLLECT, REQUEST_NOT_SET ->
            throw new RequestFailure(
                Failure.Code.INVALID_REQUEST, "the request is empty or of an unknown kind");
      }
    }
  }

  /** A client retries the failure of a whole request until its timeout, but reports an item's. */
  private SessionResponse.Builder refuseItems(
      PendingRequest request, SessionResponse.Builder response, String message) {
    int itemCount = request.countItems();
    if (itemCount > MAX_REFUSED_ITEMS) {
      throw new RequestFailure(Failure.Code.INVALID_REQUEST, message);
    }
    Failure failure =
        Failure.newBuilder().setCode(Failure.Code.INVALID_REQUEST).setMessage(message).build();
    metrics.recordFailure(failure.getCode(), itemCount);
    return request.message().hasQuery()
        ? response.setQuery(
            QueryResponse.newBuilder()
                .addAllOutcomes(
                    Collections.nCopies(
                        itemCount, QueryOutcome.newBuilder().setFailure(failure).build())))
        : response.setEndorse(
            EndorseResponse.newBuilder()
                .addAllOutcomes(
                    Collections.nCopies(
                        itemCount, ProposalOutcome.newBuilder().setFailure(failure).build())));
  }

  private ConfigurationResponse.Builder listUpdates(long knownNumber) {
    ConfigurationResponse.Builder response = ConfigurationResponse.newBuilder();
    long byteCount = 0;
    for (ByteString update :
        ledger.getConfigurationUpdates(knownNumber, MAX_UPDATES_PER_RESPONSE)) {
      if (byteCount < UPDATE_PAGE_BYTES) {
        response.addUpdates(update);
        byteCount += update.size();
      }
    }
    return response.addAllHeaders(
        ledger.listConfigurationHeaders(knownNumber, response.getUpdatesCount()));
  }

  private void endorseProposals(
      PendingRequest request, LedgerSnapshot snapshot, SessionResponse.Builder response) {
    NetworkConfiguration configuration = snapshot.getConfiguration();
    int maxCount = configuration.getLimits().getMaxBundleTransactions();
    if (request.countItems() > maxCount) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          request.countItems() + " proposals exceed max_bundle_transactions, " + maxCount);
    }
    Endorser.Decisions decisions =
        endorser.executeProposals(
            snapshot,
            request.session(),
            request.message().getEndorse(),
            request.arrivalNanos() + EXECUTION_TIMEOUT_NANOS);
    metrics.recordOutcomes(decisions.outcomes());
    EndorseResponse.Builder endorsement =
        EndorseResponse.newBuilder().addAllOutcomes(decisions.outcomes());
    Hash subsetDigest = decisions.subsetDigest();
    if (subsetDigest == null) {
      sendResponse(request, response.setEndorse(endorsement), configuration);
    } else {
      if (needsEarlyResults(request)) {
        sendResponse(
            request, response.clone().setIsPartial(true).setEndorse(endorsement), configuration);
        endorsement.clearOutcomes();
      }
      signer.signDigest(
          subsetDigest,
          signature ->
              sendResponse(
                  request,
                  response.setEndorse(
                      endorsement.setRootSignature(
                          signature.toBuilder().setReservation(decisions.reservation()))),
                  configuration));
    }
  }

  /**
   * Clients that are advised to bundle for long need fewer messages more than a few milliseconds.
   */
  private boolean needsEarlyResults(PendingRequest request) {
    return request.message().getEndorse().getAcceptsEarlyResults()
        && signer.estimateDelayMs()
            >= MIN_EARLY_RESULT_GAIN_MS + request.session().getBundlingWindowMs() / 8;
  }

  private void sendResponse(
      PendingRequest request,
      SessionResponse.Builder response,
      NetworkConfiguration configuration) {
    sendResponse(request, response, configuration.getNumber());
  }

  private void sendResponse(
      PendingRequest request, SessionResponse.Builder response, long configurationNumber) {
    if (!response.getIsPartial()) {
      request.session().getRequestMemory().release(request.estimateHeapBytes());
    }
    request
        .session()
        .sendResponse(
            response
                .setRequestId(request.message().getRequestId())
                .setConfigurationNumber(configurationNumber)
                .setHasExactReaders(endorser.hasExactReaders())
                .setBacklogAgeMs((int) TimeUnit.NANOSECONDS.toMillis(ledger.getBacklogAgeNanos()))
                .setUtilizationPercent(utilizationMeter.getUtilizationPercent()));
  }
}
