package org.wuhollow.bench.load;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.wuhollow.grain.GrainContract;

/** Sends the calls for one gateway as batch requests. Thread-safe. */
final class GatewayConnection implements AutoCloseable {
  /** The status of an item whose response did not arrive. */
  private static final int NO_RESPONSE = 0;

  private static final JsonMapper JSON = new JsonMapper();
  private static final int MAX_ITEM_COUNT = 1000;
  private static final int MAX_BODY_BYTES = 1 << 20;

  /**
   * One slow item keeps its request open. The interval between requests grows with their number,
   * which bounds that without making other items wait for a response.
   */
  private static final long INTERVAL_NANOS_PER_OPEN_REQUEST = 50_000;

  private static final long MIN_INTERVAL_NANOS = 1_000_000;

  /** Runs once for each item. */
  interface ResponseHandler {
    void handleResponse(int status, JsonNode body);
  }

  /** The reference is empty for a read. */
  record Item(Call call, String reference, String token, ResponseHandler handler) {}

  /** Passes each line of a response to the handler of its item. */
  private static final class Batch implements Flow.Subscriber<String> {
    private final AtomicReferenceArray<@Nullable Item> openItems;
    private volatile String problem = "the response has no line for the item";

    Batch(List<Item> items) {
      openItems = new AtomicReferenceArray<>(items.toArray(Item[]::new));
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(String line) {
      JsonNode result = parseJson(line);
      if (!result.has("item")) {
        problem = line;
        return;
      }
      Item item = openItems.getAndSet(result.path("item").asInt(), null);
      if (item != null) {
        item.handler.handleResponse(result.path("status").asInt(), result.path("body"));
      }
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onComplete() {}

    void failOpenItems(@Nullable Throwable error) {
      for (int index = 0; index < openItems.length(); index++) {
        Item item = openItems.getAndSet(index, null);
        if (item != null) {
          failItem(item, error == null ? problem : error.toString());
        }
      }
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .executor(Runnable::run)
          .build();

  /** Bounded by the arrivals of one interval, since sending never waits. */
  private final BlockingQueue<Item> queuedItems = new LinkedBlockingQueue<>();

  private final AtomicInteger openRequestCount = new AtomicInteger();
  private final URI url;
  private final Duration serverTimeout;
  private final Duration responseTimeout;
  private final Thread senderThread;

  GatewayConnection(URI url, Duration serverTimeout, Duration responseTimeout) {
    this.url = url;
    this.serverTimeout = serverTimeout;
    this.responseTimeout = responseTimeout;
    senderThread = Thread.ofPlatform().daemon().name("bench-http").start(this::sendBatches);
  }

  void sendItem(Item item) {
    queuedItems.add(item);
  }

  void cancelReference(Item item) {
    HttpRequest request =
        createRequest("/v1/references/cancel?key=" + item.reference, item.token)
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    var _ =
        sendRequest(request, HttpResponse.BodyHandlers.ofString())
            .whenComplete(
                (response, error) -> {
                  if (error == null) {
                    item.handler.handleResponse(response.statusCode(), parseJson(response.body()));
                  } else {
                    failItem(item, error.toString());
                  }
                });
  }

  private void sendBatches() {
    try {
      while (true) {
        sendBatch(queuedItems.take());
        LockSupport.parkNanos(
            queuedItems.size() >= MAX_ITEM_COUNT
                ? 0
                : Math.max(
                    MIN_INTERVAL_NANOS, openRequestCount.get() * INTERVAL_NANOS_PER_OPEN_REQUEST));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      throw new UncheckedIOException("encoding to memory failed", e);
    }
  }

  private void sendBatch(Item firstItem) throws IOException {
    List<Item> items = new ArrayList<>();
    var body = new ByteArrayOutputStream();
    try (JsonGenerator generator = JSON.createGenerator(body)) {
      generator.writeStartArray();
      for (Item item = firstItem; item != null; ) {
        items.add(item);
        writeItem(item, generator);
        item =
            items.size() < MAX_ITEM_COUNT && body.size() < MAX_BODY_BYTES
                ? queuedItems.poll()
                : null;
      }
      generator.writeEndArray();
    }
    HttpRequest request =
        createRequest("/v1/batch", firstItem.token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body.toByteArray()))
            .build();
    var batch = new Batch(items);
    openRequestCount.incrementAndGet();
    var _ =
        sendRequest(request, HttpResponse.BodyHandlers.fromLineSubscriber(batch))
            .whenComplete(
                (_, error) -> {
                  openRequestCount.decrementAndGet();
                  batch.failOpenItems(error);
                });
  }

  private static void writeItem(Item item, JsonGenerator generator) throws IOException {
    CallKind kind = item.call.kind();
    generator.writeStartObject();
    generator.writeStringField("contract", GrainContract.NAME);
    generator.writeStringField(kind.isRead() ? "query" : "transaction", kind.getFunctionName());
    generator.writeStringField("token", item.token);
    if (!item.reference.isEmpty()) {
      generator.writeStringField("idempotency_key", item.reference);
    }
    if (item.call.minHeight() > 0) {
      generator.writeStringField("min_height", Long.toString(item.call.minHeight()));
    }
    generator.writeObjectFieldStart("arguments");
    for (var argument : item.call.arguments().entrySet()) {
      generator.writeStringField(argument.getKey(), argument.getValue());
    }
    generator.writeEndObject();
    generator.writeEndObject();
  }

  private HttpRequest.Builder createRequest(String path, String token) {
    return HttpRequest.newBuilder(url.resolve(path))
        .header("Authorization", "Bearer " + token)
        .header("Timeout-Seconds", Long.toString(serverTimeout.toSeconds()));
  }

  /** The timeout of an HttpRequest would end at the response's headers. */
  private <T> CompletableFuture<HttpResponse<T>> sendRequest(
      HttpRequest request, HttpResponse.BodyHandler<T> handler) {
    CompletableFuture<HttpResponse<T>> exchange = http.sendAsync(request, handler);
    return exchange
        .copy()
        .orTimeout(responseTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .whenComplete((_, _) -> exchange.cancel(true));
  }

  private static void failItem(Item item, String detail) {
    item.handler.handleResponse(NO_RESPONSE, JSON.createObjectNode().put("detail", detail));
  }

  /** A line that a killed gateway left incomplete counts as absent. */
  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException _) {
      return JSON.missingNode();
    }
  }

  @Override
  public void close() {
    senderThread.interrupt();
    http.shutdownNow();
  }
}
