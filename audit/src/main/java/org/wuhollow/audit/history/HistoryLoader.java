package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.Findings;
import org.wuhollow.audit.ReadAhead;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;

/**
 * Passes one file's events to the checkers. It checks itself that heights never fall, since that
 * depends only on the order of the events.
 */
final class HistoryLoader {
  private static final int BATCH_BYTES = 32 << 10;

  /** The digest is that of a call or of an answer; it is null for an answer that is not JSON. */
  private record ParsedEvent(HistoryEvent event, @Nullable ByteString digest) {}

  /** The priorHeight is the highest that the call's SDK instance had reported when it began. */
  private record OpenCall(CallName name, HistoryEvent.Call call, long priorHeight) {}

  private final HistoryFile file;
  private final String fileName;
  private final ContractDefinition contract;
  private final OperationChecker operationChecker;
  private final ReadChecker readChecker;
  private final Findings findings;
  private final Map<Long, OpenCall> openCalls = new HashMap<>();

  /** Holds ended operations too, since a status can follow the result. */
  private final Map<Long, OperationChecker.Operation> operations = new HashMap<>();

  private final Map<Integer, Long> heightsByInstance = new HashMap<>();
  private long readCount;
  private boolean hasEnded;
  private boolean isAtEndOfFile;

  HistoryLoader(
      HistoryFile file,
      String fileName,
      ContractDefinition contract,
      OperationChecker operationChecker,
      ReadChecker readChecker,
      Findings findings) {
    this.file = file;
    this.fileName = fileName;
    this.contract = contract;
    this.operationChecker = operationChecker;
    this.readChecker = readChecker;
    this.findings = findings;
  }

  /** Returns a description of what the file held. */
  String loadEvents() throws IOException {
    ReadAhead<List<ParsedEvent>> batches =
        new ReadAhead<>(this::readBatch, ForkJoinPool.commonPool());
    for (var batch = batches.takeResult(); batch != null; batch = batches.takeResult()) {
      for (ParsedEvent parsed : batch) {
        addEvent(parsed.event, parsed.digest);
      }
    }
    if (!hasEnded) {
      findings.addWarning(
          null, "history " + fileName + " is cut short, and checked as far as it goes");
    }
    return String.format(
        Locale.ROOT, "history %s: %d operations, %d reads", fileName, operations.size(), readCount);
  }

  private ReadAhead.@Nullable Task<List<ParsedEvent>> readBatch() throws IOException {
    List<byte[]> messages = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < BATCH_BYTES && !isAtEndOfFile) {
      byte[] message = file.readMessage();
      if (message == null) {
        isAtEndOfFile = true;
      } else {
        messages.add(message);
        byteCount += 1L + message.length;
      }
    }
    return messages.isEmpty() ? null : new ReadAhead.Task<>(byteCount, () -> parseEvents(messages));
  }

  private List<ParsedEvent> parseEvents(List<byte[]> messages) throws IOException {
    List<ParsedEvent> events = new ArrayList<>(messages.size());
    for (byte[] message : messages) {
      HistoryEvent event = file.parseEvent(message);
      ByteString digest =
          switch (event.getEventCase()) {
            case CALL -> OperationChecker.digestCall(contract.getId(), event.getCall());
            case RESULT -> ReadChecker.digestResult(event.getResult());
            default -> ByteString.EMPTY;
          };
      events.add(new ParsedEvent(event, digest));
    }
    return events;
  }

  private void addEvent(HistoryEvent event, @Nullable ByteString digest) throws IOException {
    long callId = event.getCallId();
    switch (event.getEventCase()) {
      case CALL -> addCall(callId, event.getCall(), Objects.requireNonNull(digest));
      case SUBMITTED_TRANSACTION_ID ->
          operationChecker.addSubmission(getOperation(callId), event.getSubmittedTransactionId());
      case STATUS -> operationChecker.addStatus(getOperation(callId), event.getStatus());
      case RESULT -> addResult(callId, event.getResult(), digest);
      case END -> hasEnded = true;
      case EVENT_NOT_SET -> throw file.createDamageError("an event is empty");
    }
  }

  private void addCall(long callId, HistoryEvent.Call call, ByteString callDigest)
      throws IOException {
    if (Integer.compareUnsigned(call.getFunctionId(), contract.getFunctionsCount()) >= 0
        || openCalls.containsKey(callId)
        || operations.containsKey(callId)) {
      throw file.createDamageError("call " + callId + " is repeated or names no function");
    }
    var function = contract.getFunctions(call.getFunctionId());
    var name = new CallName(fileName, callId, function.getName());
    long priorHeight = heightsByInstance.getOrDefault(call.getSdkInstance(), 0L);
    openCalls.put(callId, new OpenCall(name, call, priorHeight));
    if (!function.getIsQuery()) {
      operations.put(callId, new OperationChecker.Operation(name, callDigest));
    }
  }

  private void addResult(long callId, Result result, @Nullable ByteString answerDigest)
      throws IOException {
    OpenCall open = openCalls.remove(callId);
    if (open == null) {
      throw file.createDamageError("call " + callId + " has a result but is not open");
    }
    Kind kind = result.getKind();
    if (operations.containsKey(callId)) {
      operationChecker.addResult(getOperation(callId), result);
      if (kind == Kind.COMMITTED) {
        // The block of a commit is newer than anything that was known before the call.
        checkHeight(open, result.getHeight(), result.getHeight() - 1);
      } else if (kind == Kind.REJECTED) {
        checkHeight(open, result.getHeight(), result.getHeight());
      }
    } else if (kind == Kind.ANSWERED || kind == Kind.REJECTED) {
      readCount++;
      readChecker.addRead(
          open.name, open.call.getArgumentsList(), result.getHeight(), answerDigest);
      checkHeight(open, result.getHeight(), result.getHeight());
    }
  }

  private void checkHeight(OpenCall open, long reportedHeight, long observedHeight) {
    if (observedHeight < Math.max(open.priorHeight, open.call.getMinHeight())) {
      findings.addFailure(
          null,
          reportedHeight,
          String.format(
              Locale.ROOT,
              "%s: its height fell: SDK instance %d had reported %d, and min_height was %d",
              open.name,
              open.call.getSdkInstance(),
              open.priorHeight,
              open.call.getMinHeight()));
    }
    heightsByInstance.merge(open.call.getSdkInstance(), reportedHeight, Math::max);
  }

  private OperationChecker.Operation getOperation(long callId) throws IOException {
    OperationChecker.Operation operation = operations.get(callId);
    if (operation == null) {
      throw file.createDamageError("call " + callId + " has a transaction but is no operation");
    }
    return operation;
  }
}
