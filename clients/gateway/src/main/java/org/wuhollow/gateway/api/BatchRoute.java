package org.wuhollow.gateway.api;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.wuhollow.client.Query;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.log.AccessEntry;
import org.wuhollow.gateway.log.AccessLog;

/** Starts the independent calls of one request, and streams each result as a line of JSON. */
final class BatchRoute {
  private static final ByteString LINE_END = ByteString.copyFromUtf8("}\n");

  private final ContractCalls calls;
  private final Authenticator authenticator;
  private final MemoryBudget requestMemory;
  private final AccessLog log;

  BatchRoute(
      ContractCalls calls, Authenticator authenticator, MemoryBudget requestMemory, AccessLog log) {
    this.log = log;
    this.calls = calls;
    this.authenticator = authenticator;
    this.requestMemory = requestMemory;
  }

  Endpoint.Admission admitBatch(Request request, Caller caller) {
    Parameters.parse(request);
    RequestBodies.checkMediaType(request);
    CallOptions options = CallOptions.parse(request);
    if (options.idempotencyKey() != null) {
      throw Problem.ofInvalidRequest(
          "a batch takes no Idempotency-Key header; give each item its own idempotency_key");
    }
    return new Endpoint.Admission(
        BatchItem.MAX_BATCH_BYTES,
        (body, responder) ->
            startItems(request, BatchItem.parseBatch(body), caller, options, responder));
  }

  private void startItems(
      Request request,
      List<BatchItem> items,
      Caller caller,
      CallOptions options,
      Responder responder) {
    requestMemory.reserveBytes((long) items.size() * MemoryBudget.CALL_OVERHEAD_BYTES);
    responder.startStream("application/x-ndjson");
    AtomicInteger openCount = new AtomicInteger(items.size());
    for (int index = 0; index < items.size(); index++) {
      int itemIndex = index;
      BatchItem item = items.get(index);
      AccessEntry entry =
          AccessEntry.ofItem(request, index, item.contract(), item.function(), item.isQuery());
      startItem(
          item,
          entry,
          caller,
          options,
          response -> {
            log.addEntry(entry, response);
            requestMemory.releaseBytes(MemoryBudget.CALL_OVERHEAD_BYTES);
            responder.writeChunk(formatLine(itemIndex, response));
            if (openCount.decrementAndGet() == 0) {
              responder.endStream();
            }
          });
    }
  }

  private void startItem(
      BatchItem item,
      AccessEntry entry,
      Caller batchCaller,
      CallOptions batchOptions,
      Consumer<Response> consumer) {
    reportFailure(
        consumer,
        () -> {
          Caller caller =
              item.token() == null
                  ? batchCaller
                  : authenticator.identifyCaller(item.token(), entry);
          entry.setCaller(caller);
          authenticator.checkToken(caller);
          var call =
              new ContractCalls.Call(
                  caller,
                  item.contract(),
                  item.function(),
                  item.arguments(),
                  batchOptions.applyItem(item, log.trackSubmissions(entry)));
          if (item.token() == null || authenticator.hasRecentAnswer(caller)) {
            startCall(item, call, consumer);
          } else {
            Thread.startVirtualThread(
                () ->
                    reportFailure(
                        consumer,
                        () -> {
                          Duration wait =
                              authenticator.checkTokenAtPeers(
                                  caller,
                                  batchOptions.getTimeout(Query.DEFAULT_TIMEOUT),
                                  /* needsPeer= */ true);
                          startCall(item, call.addTokenWait(wait), consumer);
                        }));
          }
        });
  }

  private void startCall(BatchItem item, ContractCalls.Call call, Consumer<Response> consumer) {
    if (item.isQuery()) {
      calls.evaluateQuery(call, consumer);
    } else {
      calls.submitTransaction(call.toSubmission(), consumer);
    }
  }

  private static void reportFailure(Consumer<Response> consumer, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      consumer.accept(Problem.fromFailure(e).toResponse());
    }
  }

  private static ByteString formatLine(int itemIndex, Response response) {
    return ByteString.copyFromUtf8(
            "{\"item\":" + itemIndex + ",\"status\":" + response.status() + ",\"body\":")
        .concat(Json.toSingleLine(response.body()))
        .concat(LINE_END);
  }
}
