package org.wuhollow.gateway.log;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.SubmissionListener;

/** Writes entries as JSON lines on a thread of its own, so no request waits for the disk. */
public final class AccessLog implements AutoCloseable {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_QUEUED_COUNT = 1 << 16;

  /** Otherwise anyone could push the other entries out of the rotated files. */
  private static final int MAX_ANONYMOUS_COUNT_PER_WRITE = 10;

  /** With only ASCII, no text can end a line for any reader. */
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator("")
          .build();

  private record Line(AccessEntry entry, long timeMs, int status, Response.Summary summary) {}

  private final Consumer<String> output;
  private final BlockingQueue<Line> queue = new ArrayBlockingQueue<>(MAX_QUEUED_COUNT);
  private final AtomicInteger anonymousCount = new AtomicInteger();
  private final AtomicLong omittedCount = new AtomicLong();
  private final Thread writer =
      Thread.ofPlatform().name("access-log").daemon().unstarted(this::writeUntilClosed);
  private volatile boolean isClosed;

  /** {@code output} gets whole lines. */
  public AccessLog(Consumer<String> output) {
    this.output = output;
    writer.start();
  }

  /** Returns the entry that is added once {@code request} has its response. */
  public AccessEntry trackRequest(Request request) {
    AccessEntry entry = AccessEntry.ofRequest(request);
    request.setResponseListener(response -> addEntry(entry, response));
    request.setSubmissionListener(trackSubmissions(entry));
    return entry;
  }

  /**
   * Returns a listener that logs each transaction of {@code entry} when it is sent. It can commit
   * long before the response, or after this gateway has been killed.
   */
  public SubmissionListener trackSubmissions(AccessEntry entry) {
    return (key, transactionId) ->
        queueLine(entry, AccessEntry.NO_STATUS, new Response.Summary(null, key, transactionId));
  }

  public void addEntry(AccessEntry entry, Response response) {
    if (!entry.hasCaller() && anonymousCount.incrementAndGet() > MAX_ANONYMOUS_COUNT_PER_WRITE) {
      return;
    }
    queueLine(entry, response.status(), response.summary());
  }

  private void queueLine(AccessEntry entry, int status, Response.Summary summary) {
    if (!queue.offer(new Line(entry, System.currentTimeMillis(), status, summary))) {
      omittedCount.incrementAndGet();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(writer);
    Uninterruptibles.joinUninterruptibly(writer, CLOSE_TIMEOUT);
  }

  private void writeUntilClosed() {
    while (!isClosed) {
      LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
      writeQueuedLines();
    }
    writeQueuedLines();
  }

  private void writeQueuedLines() {
    int omittedAnonymousCount =
        Math.max(0, anonymousCount.getAndSet(0) - MAX_ANONYMOUS_COUNT_PER_WRITE);
    long overflowCount = omittedCount.getAndSet(0);
    List<Line> lines = new ArrayList<>();
    queue.drainTo(lines);
    var text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      for (Line line : lines) {
        line.entry().writeJson(json, line.timeMs(), line.status(), line.summary());
      }
      if (overflowCount + omittedAnonymousCount > 0) {
        json.writeStartObject();
        json.writeStringField("time", Instant.ofEpochMilli(System.currentTimeMillis()).toString());
        json.writeNumberField("omitted_count", overflowCount);
        json.writeNumberField("omitted_anonymous_count", omittedAnonymousCount);
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!text.getBuffer().isEmpty()) {
      output.accept(text.toString());
    }
  }
}
