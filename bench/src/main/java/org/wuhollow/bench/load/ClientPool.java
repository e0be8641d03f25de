package org.wuhollow.bench.load;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.history.CallHistory;
import org.wuhollow.bench.history.HistoryWriter;
import org.wuhollow.bench.monitor.HeadTimeline;
import org.wuhollow.bench.preload.BenchIdentities;
import org.wuhollow.bench.report.Outcome;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.client.Outcome.AlreadyCommitted;
import org.wuhollow.client.Outcome.Committed;
import org.wuhollow.client.Outcome.Failed;
import org.wuhollow.client.Outcome.Refused;
import org.wuhollow.client.Outcome.Rejected;
import org.wuhollow.client.Outcome.Unresolved;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.internal.DuplicatingListener;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.TransactionStatus;

/** The SDK instances and identities of the local organizations. One thread sends through it. */
final class ClientPool implements CallSender, AutoCloseable {
  /** The number is unique in the pool. */
  private record Instance(int number, LedgerClient client) {}

  private record Member(List<Instance> instances, List<ClientIdentity> identities) {}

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

  private final SortedMap<Integer, Member> members = new TreeMap<>();
  private final SplittableRandom random;
  private final Duration timeout;
  private final HeadTimeline timeline;
  private @Nullable HistoryWriter history;
  private int instanceCount;

  ClientPool(long seed, Duration timeout, HeadTimeline timeline) {
    this.random = new SplittableRandom(seed);
    this.timeout = timeout;
    this.timeline = timeline;
  }

  void addOrganization(int organization, Path directory, int identityCount) throws IOException {
    BenchIdentities keys = BenchIdentities.load(directory);
    List<ClientIdentity> identities =
        IntStream.range(0, identityCount)
            .parallel()
            .mapToObj(i -> new ClientIdentity(BenchIdentities.getName(i), keys.deriveKey(i)))
            .toList();
    members.put(organization, new Member(new ArrayList<>(), identities));
  }

  /** The pool closes the client. */
  void addInstance(int organization, LedgerClient client) {
    getMember(organization).instances.add(new Instance(instanceCount++, client));
  }

  void setHistory(HistoryWriter history) {
    this.history = history;
  }

  /** Runs one unrecorded query on every instance, which connects it to a peer. */
  List<CompletableFuture<QueryResult>> probeInstances(
      CallKind kind, Map<String, String> arguments) {
    List<CompletableFuture<QueryResult>> answers = new ArrayList<>();
    for (Member member : members.values()) {
      Query query = createQuery(member.identities.getFirst(), kind, arguments);
      member.instances.forEach(instance -> answers.add(instance.client.evaluate(query)));
    }
    return answers;
  }

  @Override
  public void sendWrite(
      Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback) {
    Member member = getMember(call.organization());
    Instance instance = drawElement(member.instances);
    ClientIdentity identity = drawElement(member.identities);
    CallHistory callHistory = recordCall(call, instance, identity);
    var listener = new TraceCapture(callHistory == null ? CallHistory.NONE : callHistory);
    var operation =
        Operation.of(identity, GrainContract.NAME, call.kind().getFunctionName(), call.arguments())
            .withTimeout(timeout)
            .withMinHeight(call.minHeight())
            .withListener(listener);
    var _ =
        instance
            .client
            .submit(isDuplicated ? DuplicatingListener.addTo(operation) : operation)
            .thenAccept(
                outcome -> {
                  CallResult result =
                      convertOutcome(outcome, System.nanoTime()).withTrace(listener.trace);
                  timeline.recordHeight(result.height(), result.completedNanos());
                  if (callHistory != null) {
                    callHistory.recordOutcome(outcome);
                  }
                  callback.accept(result);
                });
  }

  @Override
  public void sendRead(Call call, Consumer<CallResult> callback) {
    Member member = getMember(call.organization());
    Instance instance = drawElement(member.instances);
    ClientIdentity identity = drawElement(member.identities);
    CallHistory callHistory = recordCall(call, instance, identity);
    Query query = createQuery(identity, call.kind(), call.arguments());
    var _ =
        instance
            .client
            .evaluate(query.withMinHeight(call.minHeight()))
            .whenComplete(
                (answer, error) ->
                    callback.accept(
                        error == null
                            ? recordAnswer(answer, callHistory)
                            : recordReadFailure(error, callHistory)));
  }

  private Query createQuery(ClientIdentity identity, CallKind kind, Map<String, String> arguments) {
    return new Query(identity, GrainContract.NAME, kind.getFunctionName(), arguments, timeout, 0);
  }

  private static CallResult recordAnswer(QueryResult answer, @Nullable CallHistory callHistory) {
    long nowNanos = System.nanoTime();
    if (callHistory != null) {
      callHistory.recordAnswer(answer);
    }
    return new CallResult(Outcome.COMMITTED, answer.height(), 0, "", nowNanos);
  }

  private static CallResult recordReadFailure(Throwable error, @Nullable CallHistory callHistory) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    LedgerException failure =
        cause instanceof LedgerException known
            ? known
            : new LedgerException(ErrorCode.UNAVAILABLE, error.toString());
    if (callHistory != null) {
      callHistory.recordReadFailure(failure);
    }
    Outcome outcome = failure.getCode() == ErrorCode.REJECTED ? Outcome.REJECTED : Outcome.REFUSED;
    String message = failure.getCode() + ": " + failure.getMessage();
    return new CallResult(outcome, failure.getHeight(), 0, message, System.nanoTime());
  }

  private static CallResult convertOutcome(org.wuhollow.client.Outcome outcome, long nowNanos) {
    int attempts = outcome.orderedAttemptCount();
    return switch (outcome) {
      case Committed c -> new CallResult(Outcome.COMMITTED, c.height(), attempts, "", nowNanos);
      case AlreadyCommitted c ->
          new CallResult(Outcome.COMMITTED, c.height(), attempts, "", nowNanos);
      case Rejected r -> new CallResult(Outcome.REJECTED, 0, attempts, r.message(), nowNanos);
      case Failed f ->
          new CallResult(Outcome.REFUSED, 0, attempts, f.code() + ": " + f.message(), nowNanos);
      case Refused r ->
          new CallResult(Outcome.REFUSED, 0, attempts, r.code() + ": " + r.message(), nowNanos);
      case Unresolved u -> new CallResult(Outcome.UNRESOLVED, 0, attempts, u.message(), nowNanos);
    };
  }

  private @Nullable CallHistory recordCall(Call call, Instance instance, ClientIdentity identity) {
    if (history == null) {
      return null;
    }
    var event =
        HistoryEvent.Call.newBuilder()
            .setSdkInstance(instance.number)
            .setOrganizationId(instance.client.getOrganizationId())
            .setIdentity(identity.name())
            .setMinHeight(call.minHeight());
    return history.recordCall(event, call.kind().getFunctionName(), call.arguments());
  }

  private Member getMember(int organization) {
    Member member = members.get(organization);
    if (member == null) {
      throw new IllegalStateException("organization index " + organization + " is not local");
    }
    return member;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Ends the open calls. */
  @Override
  public void close() {
    for (Member member : members.values()) {
      member.instances.forEach(instance -> instance.client.close());
      member.instances.clear();
    }
  }
}
