package org.wuhollow.audit.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.ReadAhead;
import org.wuhollow.audit.model.ContractModel;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Passes one file's events to the checkers. It checks itself that heights never fall, since that
 * depends only on the order of the events.
 */
final class HistoryLoader {
  private static final int BATCH_BYTES = 32 << 10;

  /**
   * A repeated status can follow the last final one, so that many finished calls stay in memory.
   */
  private static final int RETAINED_CALL_COUNT = 4096;

  /** The digest is meaningful only for the result of a query. */
  private record ParsedEvent(HistoryEvent event, AnswerDigest digest) {}

  /** The priorHeight is the highest that the call's SDK instance had reported when it began. */
  private record OpenCall(CallName name, HistoryEvent.Call call, long priorHeight) {}

  private final HistoryFile file;
  private final int fileIndex;
  private final Path path;
  private final ContractDefinition contract;
  private final OperationJoin.CallWriter callWriter;
  private final SpillFile.Writer readWriter;
  private final ContractModel model;
  private final CallFindings findings;
  private final Map<Long, OpenCall> openCalls = new HashMap<>();

  /** Holds the calls of operations that are open, have a pending transaction, or are retained. */
  private final Map<Long, CallTracker> trackers = new HashMap<>();

  private final SequencedSet<Long> retainedCallIds = new LinkedHashSet<>();

  private final Map<Integer, Long> heightsByInstance = new HashMap<>();
  private long operationCount;
  private long readCount;
  private boolean hasEnded;
  private boolean isAtEndOfFile;

  HistoryLoader(
      HistoryFile file,
      int fileIndex,
      OperationJoin operations,
      ReadChecker reads,
      CallFindings findings) {
    this.file = file;
    this.fileIndex = fileIndex;
    this.findings = findings;
    path = findings.sources().get(fileIndex).path();
    contract = findings.sources().get(fileIndex).contract();
    callWriter = operations.createCallWriter();
    readWriter = reads.createWriter();
    model = reads.getModel();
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
    trackers.values().forEach(tracker -> tracker.storeRecords(callWriter));
    callWriter.flush();
    readWriter.flush();
    if (!hasEnded) {
      findings
          .findings()
          .addWarning(null, "history " + path + " is cut short, and checked as far as it goes");
    }
    return String.format(
        Locale.ROOT, "history %s: %d operations, %d reads", path, operationCount, readCount);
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
      if (event.getResult().getKind() == Kind.UNRECOGNIZED
          || event.getStatus().getFlag() == ValidityFlag.UNRECOGNIZED) {
        throw file.createDamageError(
            "call " + event.getCallId() + " has an unknown outcome or flag");
      }
      events.add(new ParsedEvent(event, AnswerDigest.digestResult(event.getResult(), model)));
    }
    return events;
  }

  private void addEvent(HistoryEvent event, AnswerDigest digest) throws IOException {
    long callId = event.getCallId();
    switch (event.getEventCase()) {
      case CALL -> addCall(callId, event.getCall());
      case SUBMITTED_TRANSACTION_ID ->
          getTracker(callId).addSubmission(event.getSubmittedTransactionId());
      case STATUS -> {
        getTracker(callId).addStatus(event.getStatus());
        retireIfFinished(callId);
      }
      case RESULT -> addResult(callId, event.getResult(), digest);
      case END -> hasEnded = true;
      case EVENT_NOT_SET -> throw file.createDamageError("an event is empty");
    }
  }

  private void addCall(long callId, HistoryEvent.Call call) throws IOException {
    if (Integer.compareUnsigned(call.getFunctionId(), contract.getFunctionsCount()) >= 0
        || openCalls.containsKey(callId)
        || trackers.containsKey(callId)) {
      throw file.createDamageError("call " + callId + " is repeated or names no function");
    }
    var name = new CallName(fileIndex, callId, call.getFunctionId());
    long priorHeight = heightsByInstance.getOrDefault(call.getSdkInstance(), 0L);
    openCalls.put(callId, new OpenCall(name, call, priorHeight));
    if (!contract.getFunctions(call.getFunctionId()).getIsQuery()) {
      operationCount++;
      trackers.put(
          callId, new CallTracker(name, call, Request.ofCall(contract.getId(), call), findings));
    }
  }

  private void addResult(long callId, Result result, AnswerDigest answerDigest) throws IOException {
    OpenCall open = openCalls.remove(callId);
    if (open == null) {
      throw file.createDamageError("call " + callId + " has a result but is not open");
    }
    Kind kind = result.getKind();
    CallTracker tracker = trackers.get(callId);
    if (tracker != null) {
      tracker.addResult(result);
      if ((kind == Kind.COMMITTED || kind == Kind.REJECTED) && tracker.hasOwnResult()) {
        // The block of a commit is newer than anything that was known before the call.
        checkHeight(
            open, result.getHeight(), result.getHeight() - (kind == Kind.COMMITTED ? 1 : 0));
      } else if (kind == Kind.ALREADY_COMMITTED) {
        heightsByInstance.merge(open.call.getSdkInstance(), result.getHeight(), Math::max);
      }
      retireIfFinished(callId);
    } else if (kind == Kind.ANSWERED || kind == Kind.REJECTED) {
      readCount++;
      readWriter.appendRecord(
          result.getHeight(),
          new ReadChecker.Read(
              open.name,
              open.call.getOrganizationId(),
              open.call.getArgumentsList(),
              answerDigest));
      checkHeight(open, result.getHeight(), result.getHeight());
    }
  }

  private void retireIfFinished(long callId) throws IOException {
    if (!openCalls.containsKey(callId) && !getTracker(callId).hasPendingTransaction()) {
      retainedCallIds.add(callId);
    }
    if (retainedCallIds.size() > RETAINED_CALL_COUNT) {
      Objects.requireNonNull(trackers.remove(retainedCallIds.removeFirst()))
          .storeRecords(callWriter);
    }
  }

  private void checkHeight(OpenCall open, long reportedHeight, long observedHeight) {
    if (observedHeight < Math.max(open.priorHeight, open.call.getMinHeight())) {
      findings.addFailure(
          open.name,
          reportedHeight,
          String.format(
              Locale.ROOT,
              "its height fell: SDK instance %d had reported %d, and min_height was %d",
              open.call.getSdkInstance(),
              open.priorHeight,
              open.call.getMinHeight()));
    }
    heightsByInstance.merge(open.call.getSdkInstance(), reportedHeight, Math::max);
  }

  private CallTracker getTracker(long callId) throws IOException {
    CallTracker tracker = trackers.get(callId);
    if (tracker == null) {
      throw file.createDamageError(
          "call " + callId + " has a transaction or a status, but is a read or has long finished");
    }
    return tracker;
  }
}
