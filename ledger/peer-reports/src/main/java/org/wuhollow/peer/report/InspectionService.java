package org.wuhollow.peer.report;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.contract.ContractFailedException;
import org.wuhollow.peer.contract.ContractUnavailableException;
import org.wuhollow.peer.contract.InstalledCode;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.protocol.Attestation;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.ReferenceRequest;
import org.wuhollow.protocol.ReferenceResponse;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesResponse;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StateScanResponse;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.Transport;

/**
 * Serves reports, references and attestations, behind {@link AccessPolicy}. Its threads exist only
 * while it is in use.
 */
public final class InspectionService extends InspectionServiceGrpc.InspectionServiceImplBase
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InspectionService.class);

  private static final int MAX_REQUEST_BYTES = 4_096;
  private static final int MAX_RELAYED_BYTES = 8 << 20;
  private static final int MAX_OWN_OPEN_CALLS = 256;
  private static final int MAX_FOREIGN_OPEN_CALLS = 8;
  private static final int MAX_UPDATES_PER_RESPONSE = 8;

  private static final int REPORT_THREAD_COUNT = 4;

  /** A peer is often a block behind the one at which the caller saw its last commit. */
  private static final Duration MIN_HEIGHT_TIMEOUT = Duration.ofMillis(200);

  private final int organizationId;
  private final LedgerView ledger;
  private final ReferenceChecker references;
  private final Transport transport;
  private final StateScanner scanner;
  private final ReplacedValueReader replacedValues;
  private final ReportRunner runner;
  private final Attester attester;
  private final ExecutorService reportExecutor = Threads.createPool("report", REPORT_THREAD_COUNT);

  /** By contract ID, so that a slow JAR delays no other contract's reports. */
  private final Map<Integer, ExecutorService> installedReportExecutors = new ConcurrentHashMap<>();

  private final ExecutorService scanExecutor = Threads.createPool("state-scan", 2);
  private final ExecutorService replacedValueExecutor = Threads.createPool("replaced-values", 2);
  private final ExecutorService lookupExecutor = Threads.createPool("lookup", 1);

  private final AttestationScheduler attestations;

  private final Map<Integer, Semaphore> permitsByOrganization = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  public InspectionService(
      NodeContext context,
      int organizationId,
      LedgerView ledger,
      BlockSource blocks,
      ReferenceChecker references,
      History history,
      ReportCatalog catalog) {
    this.organizationId = organizationId;
    this.ledger = ledger;
    this.references = references;
    transport = context.getTransport();
    scanner = new StateScanner(history);
    replacedValues = new ReplacedValueReader(history);
    runner =
        new ReportRunner(
            history, blocks, catalog, context.getKeyring(organizationId), context.getClock());
    attester = new Attester(blocks, runner, history, context.getSigningKey());
    attestations = new AttestationScheduler(blocks, ledger::getConfiguration);
  }

  @Override
  public void scanState(StateScanRequest request, StreamObserver<StateScanResponse> responses) {
    startCall(
        scanExecutor,
        request.getSerializedSize(),
        responses,
        snapshot -> scanner.scanState(snapshot, request));
  }

  @Override
  public void findReplacedValues(
      ReplacedValuesRequest request, StreamObserver<ReplacedValuesResponse> responses) {
    boolean isConfined = AccessPolicy.findCurrentConfinement().isPresent();
    // Its keys can be as large as a block's, so only the transport limits its size.
    startCall(
        replacedValueExecutor,
        0,
        responses,
        snapshot -> replacedValues.findValues(snapshot, request, isConfined));
  }

  @Override
  public void runReport(ReportRequest request, StreamObserver<ReportResponse> responses) {
    Optional<Confinement> confinement = AccessPolicy.findCurrentConfinement();
    Executor executor = selectReportExecutor(request.getCall().getContract());
    startCall(
        task ->
            executor.execute(
                () -> {
                  awaitHeight(request.getMinHeight());
                  task.run();
                }),
        request.getSerializedSize(),
        responses,
        snapshot -> runner.runReport(snapshot, organizationId, confinement, request));
  }

  @Override
  public void findReference(ReferenceRequest request, StreamObserver<ReferenceResponse> responses) {
    // All identities that are not confined have the admin's references.
    String identity =
        AccessPolicy.findCurrentConfinement()
            .map(Confinement::identity)
            .orElse(Proposal.ADMIN_IDENTITY);
    startCall(
        lookupExecutor,
        request.getSerializedSize(),
        responses,
        snapshot -> readReference(snapshot, identity, request));
  }

  @Override
  public void attest(AttestationRequest request, StreamObserver<Attestation> responses) {
    if (request.getSignerId() != 0) {
      relayAttestation(request, responses);
      return;
    }
    startCall(
        task -> attestations.scheduleTask(request, task),
        request.getSerializedSize(),
        responses,
        snapshot -> attester.signStatement(snapshot, request));
  }

  @Override
  public void listConfigurationUpdates(
      ConfigurationRequest request, StreamObserver<ConfigurationResponse> responses) {
    // A restored orderer needs them to verify this peer's head, and would otherwise take the peer
    // for absent. A restarted peer is not ready before the orderers are.
    CallerIdentity caller = CallerIdentity.getCurrent();
    boolean mayBeOrderer =
        caller.isRemovedNode() || transport.getConfiguration().findOrderer(caller.nodeId()) != null;
    startCall(
        lookupExecutor,
        request.getSerializedSize(),
        /* needsReadyPeer= */ !mayBeOrderer,
        responses,
        _ -> {
          ConfigurationResponse.Builder response =
              ConfigurationResponse.newBuilder()
                  .addAllUpdates(
                      ledger.getConfigurationUpdates(
                          request.getKnownNumber(), MAX_UPDATES_PER_RESPONSE));
          ledger
              .findConfigurationHeight(request.getKnownNumber() + 1)
              .ifPresent(response::setFirstHeight);
          response.addAllHeaders(
              ledger.listConfigurationHeaders(
                  request.getKnownNumber(), response.getUpdatesCount()));
          return response.build();
        });
  }

  /** Returns once no thread uses the ledger. */
  @Override
  public void close() {
    isClosed = true;
    reportExecutor.close();
    installedReportExecutors.values().forEach(ExecutorService::close);
    lookupExecutor.close();
    scanExecutor.close();
    replacedValueExecutor.close();
    attestations.close();
  }

  private Executor selectReportExecutor(String contractName) {
    ContractDefinition contract = ledger.getConfiguration().findContract(contractName);
    return contract == null || contract.getCodeHash().isEmpty()
        ? reportExecutor
        : installedReportExecutors.computeIfAbsent(
            contract.getId(),
            _ -> Threads.createPool("contract-report", InstalledCode.MAX_CONCURRENT_REPORTS));
  }

  private void awaitHeight(long height) {
    long deadlineNanos = System.nanoTime() + MIN_HEIGHT_TIMEOUT.toNanos();
    while (ledger.getHeight() < height
        && ledger.isReady()
        && !isClosed
        && System.nanoTime() < deadlineNanos) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
    }
  }

  private ReferenceResponse readReference(
      LedgerSnapshot snapshot, String identity, ReferenceRequest request) {
    int length = request.getReference().size();
    if (length < 1 || length > Proposal.MAX_REFERENCE_BYTES) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              String.format(
                  Locale.ROOT,
                  "the reference has %d bytes, but must have 1 to %d",
                  length,
                  Proposal.MAX_REFERENCE_BYTES))
          .asRuntimeException();
    }
    ReportRunner.requireHeight(snapshot, request.getMinHeight());
    ReferenceResponse.Builder response =
        ReferenceResponse.newBuilder().setHeight(snapshot.getHeight());
    Failure failure =
        references.checkReference(
            Proposal.createReferenceCall(organizationId, identity, request.getReference(), 0, 0, 0),
            snapshot.getHeight());
    if (failure != null && !failure.hasReferenceHolder()) {
      throw Status.UNAVAILABLE.withDescription(failure.getMessage()).asRuntimeException();
    } else if (failure != null && failure.getIsOtherRequest()) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              "another identity took the reference at height "
                  + failure.getReferenceHolder().getHeight()
                  + ", and one of the two is confined to a customer")
          .asRuntimeException();
    } else if (failure != null) {
      response.setStatus(failure.getReferenceHolder());
    }
    return response.build();
  }

  /** The relayed call inherits the deadline and the cancellation of the current one. */
  private void relayAttestation(AttestationRequest request, StreamObserver<Attestation> responses) {
    if (transport.getConfiguration().findPeer(request.getSignerId()) == null) {
      sendError(
          responses, Status.UNAVAILABLE, "signer_id " + request.getSignerId() + " is not a peer");
    } else if (CallerIdentity.getCurrent().organizationId() != organizationId) {
      sendError(
          responses,
          Status.PERMISSION_DENIED,
          "a peer relays attestations for its own organization only");
    } else {
      InspectionServiceGrpc.newStub(transport.getChannel(request.getSignerId()))
          .withMaxInboundMessageSize(MAX_RELAYED_BYTES)
          .attest(request.toBuilder().clearSignerId().build(), responses);
    }
  }

  private <T> void startCall(
      Executor executor,
      int requestBytes,
      StreamObserver<T> responses,
      Function<LedgerSnapshot, T> handler) {
    startCall(executor, requestBytes, /* needsReadyPeer= */ true, responses, handler);
  }

  private <T> void startCall(
      Executor executor,
      int requestBytes,
      boolean needsReadyPeer,
      StreamObserver<T> responses,
      Function<LedgerSnapshot, T> handler) {
    if (requestBytes > MAX_REQUEST_BYTES) {
      sendError(
          responses,
          Status.INVALID_ARGUMENT,
          "the request has " + requestBytes + " bytes; the limit is " + MAX_REQUEST_BYTES);
      return;
    }
    Semaphore permits =
        permitsByOrganization.computeIfAbsent(
            CallerIdentity.getCurrent().organizationId(),
            id ->
                new Semaphore(id == organizationId ? MAX_OWN_OPEN_CALLS : MAX_FOREIGN_OPEN_CALLS));
    if (!permits.tryAcquire()) {
      sendError(
          responses,
          Status.RESOURCE_EXHAUSTED,
          "the organization has too many open calls at this peer");
      return;
    }
    Context call = Context.current();
    try {
      executor.execute(
          () -> {
            try {
              if (!call.isCancelled()) {
                runCall(needsReadyPeer, responses, handler);
              }
            } finally {
              permits.release();
            }
          });
    } catch (RejectedExecutionException e) {
      sendError(responses, Status.UNAVAILABLE, "the peer is stopping");
    }
  }

  private <T> void runCall(
      boolean needsReadyPeer, StreamObserver<T> responses, Function<LedgerSnapshot, T> handler) {
    if (isClosed || (needsReadyPeer && !ledger.isReady())) {
      sendError(
          responses,
          Status.UNAVAILABLE,
          "the peer is stopping, or is catching up with the network");
      return;
    }
    try (LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
      responses.onNext(handler.apply(snapshot));
      responses.onCompleted();
    } catch (StatusRuntimeException e) {
      responses.onError(e);
    } catch (ContractRejection e) {
      sendError(responses, Status.FAILED_PRECONDITION, e.getMessage());
    } catch (ContractFailedException e) {
      // Another peer would run the same code, so the client must not retry.
      sendError(responses, Status.FAILED_PRECONDITION, "the contract failed: " + e.getMessage());
    } catch (IndexNotReadyException e) {
      sendError(responses, Status.ABORTED, e.getMessage());
    } catch (ContractUnavailableException | HistoryUnavailableException | MissingKeyException e) {
      sendError(responses, Status.UNAVAILABLE, e.getMessage());
    } catch (RuntimeException e) {
      LOG.warn("A report or an attestation failed", e);
      sendError(responses, Status.UNAVAILABLE, "the peer failed to process the request: " + e);
    }
  }

  private static void sendError(
      StreamObserver<?> responses, Status status, @Nullable String message) {
    responses.onError(status.withDescription(message).asRuntimeException());
  }
}
