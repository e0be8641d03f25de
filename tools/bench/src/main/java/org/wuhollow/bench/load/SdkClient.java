package org.wuhollow.bench.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.history.CallHistory;
import org.wuhollow.bench.history.HistoryWriter;
import org.wuhollow.bench.preload.BenchIdentities;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.TransactionStatus;

/** The SDK instances and identities of one organization. One thread sends through it. */
final class SdkClient implements OrganizationClient {
  /** The number is unique in the process. */
  private record Instance(int number, LedgerClient client, TransactionDuplicator duplicator) {}

  /** The completion of the operation's future publishes {@code trace}. */
  private static final class TraceCapture implements AttemptListener {
    private final AttemptListener delegate;
    private @Nullable OperationTrace trace;

    TraceCapture(AttemptListener delegate) {
      this.delegate = delegate;
    }

    @Override
    public void onSubmit(Hash transactionId, long expiryHeight) {
      delegate.onSubmit(transactionId, expiryHeight);
    }

    @Override
    public void onStatus(TransactionStatus status) {
      delegate.onStatus(status);
    }

    @Override
    public void onFinish(OperationTrace finishedTrace) {
      trace = finishedTrace;
    }
  }

  private final List<Instance> instances = new ArrayList<>();
  private final List<ClientIdentity> identities;
  private final Path directory;
  private final RandomGenerator random;
  private final Duration timeout;
  private @Nullable HistoryWriter history;

  SdkClient(Path directory, int identityCount, RandomGenerator random, Duration timeout)
      throws IOException {
    this.directory = directory;
    this.random = random;
    this.timeout = timeout;
    BenchIdentities keys = BenchIdentities.load(directory);
    identities =
        IntStream.range(0, identityCount)
            .parallel()
            .mapToObj(i -> new ClientIdentity(BenchIdentities.getName(i), keys.deriveKey(i)))
            .toList();
  }

  void openInstance(int number) throws IOException {
    var duplicator = new TransactionDuplicator();
    // The callbacks only add to queues, which costs less than a hand-over to another thread.
    instances.add(new Instance(number, duplicator.openClient(directory), duplicator));
    var _ = instances.getLast().client.connect();
  }

  @Override
  public void setHistory(HistoryWriter history) {
    this.history = history;
  }

  @Override
  public List<CompletableFuture<CallResult>> probeInstances(Call read) {
    return instances.stream().map(instance -> evaluateRead(read, instance)).toList();
  }

  @Override
  public void sendWrite(
      Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback) {
    Instance instance = drawElement(instances);
    ClientIdentity identity = drawElement(identities);
    CallHistory callHistory = recordCall(call, reference, instance, identity);
    var listener = new TraceCapture(callHistory == null ? AttemptListener.NONE : callHistory);
    Operation operation =
        createOperation(call, identity)
            .withReference(reference)
            .withTimeout(timeout)
            .withMinHeight(call.minHeight())
            .withListener(listener);
    var _ =
        instance
            .client
            .submit(isDuplicated ? instance.duplicator.markOperation(operation) : operation)
            .thenAccept(
                outcome ->
                    callback.accept(
                        CallResult.finishCall(
                                CallHistory.describeOutcome(outcome),
                                outcome.orderedAttemptCount(),
                                callHistory)
                            .withTrace(listener.trace)));
  }

  private static Operation createOperation(Call call, ClientIdentity identity) {
    String function = call.kind().getFunctionName();
    return call.furtherOperations().isEmpty()
        ? Operation.of(identity, GrainContract.NAME, function, call.arguments())
        : Operation.ofAll(
            Stream.concat(Stream.of(call.arguments()), call.furtherOperations().stream())
                .map(arguments -> Operation.of(identity, GrainContract.NAME, function, arguments))
                .toList());
  }

  @Override
  public void sendRead(Call call, Consumer<CallResult> callback) {
    var _ = evaluateRead(call, drawElement(instances)).thenAccept(callback);
  }

  private CompletableFuture<CallResult> evaluateRead(Call call, Instance instance) {
    ClientIdentity identity = drawElement(identities);
    CallHistory callHistory = recordCall(call, "", instance, identity);
    var query =
        new Query(
            identity,
            GrainContract.NAME,
            call.kind().getFunctionName(),
            call.arguments(),
            timeout,
            call.minHeight());
    // Compressing the answer to a range read would delay the event loop.
    Executor executor =
        call.kind() == CallKind.LIST_RECEIPTS ? Thread::startVirtualThread : Runnable::run;
    return instance
        .client
        .evaluate(query)
        .handleAsync(
            (answer, error) ->
                CallResult.finishCall(
                    error == null ? describeAnswer(answer) : describeReadFailure(error),
                    0,
                    callHistory),
            executor);
  }

  private static Result.Builder describeAnswer(QueryResult answer) {
    return CallHistory.createResult(Kind.ANSWERED, "")
        .setHeight(answer.height())
        .setValue(answer.value());
  }

  private static Result.Builder describeReadFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    LedgerException failure =
        cause instanceof LedgerException known
            ? known
            : new LedgerException(ErrorCode.UNAVAILABLE, error.toString());
    Kind kind = failure.getCode() == ErrorCode.REJECTED ? Kind.REJECTED : Kind.FAILED;
    return CallHistory.createResult(kind, failure.getCode() + ": " + failure.getMessage())
        .setHeight(failure.getHeight());
  }

  private @Nullable CallHistory recordCall(
      Call call, String reference, Instance instance, ClientIdentity identity) {
    if (history == null) {
      return null;
    }
    var event =
        HistoryEvent.Call.newBuilder()
            .setSdkInstance(instance.number)
            .setOrganizationId(instance.client.getOrganizationId())
            .setIdentity(identity.name())
            .setMinHeight(call.minHeight())
            .setReference(reference);
    return history.recordCall(
        event, call.kind().getFunctionName(), call.arguments(), call.furtherOperations());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  @Override
  public void close() {
    instances.forEach(instance -> instance.client.close());
    instances.clear();
  }
}
