package org.wuhollow.peer.report;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.index.BackgroundJob;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummarizer;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.protocol.Attestation;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.ReferenceRequest;
import org.wuhollow.protocol.ReferenceResponse;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.Transport;

/** Serves reports, references and attestations. Its threads exist only while it is in use. */
public final class InspectionService extends InspectionServiceGrpc.InspectionServiceImplBase
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InspectionService.class);

  private static final int MAX_REQUEST_BYTES = 4_096;
  private static final int MAX_RELAYED_BYTES = 8 << 20;
  private static final int MAX_OWN_OPEN_CALLS = 256;
  private static final int MAX_FOREIGN_OPEN_CALLS = 8;
  private static final int MAX_UPDATES_PER_RESPONSE = 8;

  /** Heap for each buffered posting, so that a buffer takes about 2% of the heap. */
  private static final int HEAP_BYTES_PER_POSTING = 2_048;

  private final int organizationId;
  private final LedgerView ledger;
  private final ReferenceChecker references;
  private final Transport transport;
  private final InitialValues initialValues;
  private final BlockSummarizer summarizer;
  private final ReportRunner runner;
  private final Attester attester;
  private final List<BackgroundJob> backgroundJobs;
  private final ExecutorService reportExecutor = Threads.createPool("report", 1);
  private final ExecutorService lookupExecutor = Threads.createPool("attest", 1);
  private final ExecutorService builder = Threads.createPool("report-index", 1);
  private final Map<Integer, Semaphore> permitsByOrganization = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  public InspectionService(
      NodeContext context,
      int organizationId,
      LedgerView ledger,
      BlockSource blocks,
      ReferenceChecker references,
      ReportSecrets secrets,
      Iterable<Contract> contracts) {
    this.organizationId = organizationId;
    this.ledger = ledger;
    this.references = references;
    transport = context.getTransport();
    int runPostingCount =
        Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_POSTING, 50_000, 1_000_000);
    summarizer =
        new BlockSummarizer(
            new AtomicFile(
                LocalFileSystem.INSTANCE, context.getDataDirectory().resolve("block-summary")),
            ledger);
    var environment =
        new IndexEnvironment(
            ledger,
            blocks,
            context.getDataDirectory().resolve("report-index"),
            runPostingCount,
            summarizer::getSummary,
            builder,
            () -> isClosed);
    initialValues =
        new InitialValues(
            context.getDirectory().getInitialStateFile(),
            LedgerEnvironment.getInitialStateIndexFile(context.getDataDirectory()),
            ledger.getConfiguration().getGenesis().getInitialStateHash(),
            builder,
            () -> isClosed);
    runner = new ReportRunner(environment, initialValues, contracts, secrets, context.getClock());
    attester = new Attester(blocks, runner, initialValues, context.getSigningKey());
    backgroundJobs =
        List.of(
            new BackgroundJob(
                "block-summary",
                () -> ledger.isReady() && summarizer.extendSummary(),
                summarizer::storeSummary),
            new BackgroundJob("invariant-monitor", runner::advanceMonitors, runner::storeMonitors));
  }

  @Override
  public void runReport(ReportRequest request, StreamObserver<ReportResponse> responses) {
    if (checkOwnCaller(responses)) {
      startCall(
          reportExecutor,
          request.getSerializedSize(),
          responses,
          snapshot -> runner.runReport(snapshot, organizationId, request));
    }
  }

  @Override
  public void findReference(ReferenceRequest request, StreamObserver<ReferenceResponse> responses) {
    if (checkOwnCaller(responses)) {
      startCall(
          lookupExecutor,
          request.getSerializedSize(),
          responses,
          snapshot -> readReference(snapshot, request));
    }
  }

  @Override
  public void attest(AttestationRequest request, StreamObserver<Attestation> responses) {
    if (request.getSignerId() != 0) {
      relayAttestation(request, responses);
      return;
    }
    startCall(
        lookupExecutor,
        request.getSerializedSize(),
        responses,
        snapshot -> attester.signStatement(snapshot, request));
  }

  @Override
  public void listConfigurationUpdates(
      ConfigurationRequest request, StreamObserver<ConfigurationResponse> responses) {
    startCall(
        lookupExecutor,
        request.getSerializedSize(),
        responses,
        _ ->
            ConfigurationResponse.newBuilder()
                .addAllUpdates(
                    ledger.getConfigurationUpdates(
                        request.getKnownNumber(), MAX_UPDATES_PER_RESPONSE))
                .build());
  }

  /** Returns once no thread uses the ledger. */
  @Override
  public void close() {
    isClosed = true;
    reportExecutor.close();
    lookupExecutor.close();
    builder.close();
    backgroundJobs.forEach(BackgroundJob::close);
    summarizer.close();
    runner.close();
    initialValues.close();
  }

  private ReferenceResponse readReference(LedgerSnapshot snapshot, ReferenceRequest request) {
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
            Proposal.createReferenceCall(
                organizationId, Proposal.ADMIN_IDENTITY, request.getReference(), 0, 0, 0),
            snapshot.getHeight());
    if (failure != null && !failure.hasReferenceHolder()) {
      throw Status.UNAVAILABLE.withDescription(failure.getMessage()).asRuntimeException();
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
    } else if (checkOwnCaller(responses)) {
      InspectionServiceGrpc.newStub(transport.getChannel(request.getSignerId()))
          .withMaxInboundMessageSize(MAX_RELAYED_BYTES)
          .attest(request.toBuilder().clearSignerId().build(), responses);
    }
  }

  private boolean checkOwnCaller(StreamObserver<?> responses) {
    boolean isOwn = CallerIdentity.getCurrent().organizationId() == organizationId;
    if (!isOwn) {
      sendError(
          responses,
          Status.PERMISSION_DENIED,
          "a peer serves reports and references to its own organization only");
    }
    return isOwn;
  }

  private <T> void startCall(
      Executor executor,
      int requestBytes,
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
                runCall(responses, handler);
              }
            } finally {
              permits.release();
            }
          });
    } catch (RejectedExecutionException e) {
      sendError(responses, Status.UNAVAILABLE, "the peer is stopping");
    }
  }

  private <T> void runCall(StreamObserver<T> responses, Function<LedgerSnapshot, T> handler) {
    if (isClosed || !ledger.isReady()) {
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
    } catch (IndexNotReadyException e) {
      sendError(responses, Status.ABORTED, e.getMessage());
    } catch (HistoryUnavailableException | MissingKeyException e) {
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
