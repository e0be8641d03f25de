package org.wuhollow.peer.recovery;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.StateChunk;

/**
 * Downloads numbered, verifiable parts from several sources at once, and hands them over in order.
 * Each part goes to the source that should finish it first, so a slow one gets few. A source that
 * fails, stalls or lies is dropped.
 */
final class ParallelDownload {
  /** Parts have about 1 MiB, so this fills 1 Gbit/s if the slowest source answers within 250 ms. */
  static final int CATCH_UP_WINDOW_PARTS = 32;

  /** For a ready peer, whose live blocks queue behind these parts on its link and event loop. */
  static final int BACKGROUND_WINDOW_PARTS = 2;

  private static final int WINDOW_PARTS_PER_SOURCE = 8;

  /** Keeps two concurrent downloads below a source's limit of waiting requests. */
  private static final int MAX_CALLS_PER_SOURCE = 12;

  /** The largest chunk with its framing. It also exceeds 1 MiB of blocks plus the largest block. */
  private static final int MAX_PART_BYTES = StateChunk.MAX_BYTES + 16;

  /** Parts above this size are requested again, with fewer concurrent calls. */
  private static final int MAX_NORMAL_PART_BYTES = 4 << 20;

  /**
   * A part cannot be verified until it is complete, so this bounds what liars can have buffered.
   */
  private static final int MAX_LARGE_CALLS = 2;

  private static final int TIMEOUT_MARGIN_FACTOR = 8;
  private static final double INITIAL_LATENCY_NANOS = 50e6;

  /** Receives each part on the caller's thread. */
  @FunctionalInterface
  interface PartConsumer<T> {
    void acceptPart(int index, T part) throws IOException, InterruptedException;
  }

  private static final class Source {
    private final NodeDefinition peer;
    private final Semaphore callPermits = new Semaphore(MAX_CALLS_PER_SOURCE, true);
    private int requestCount;
    private double latencyNanos = INITIAL_LATENCY_NANOS;

    Source(NodeDefinition peer) {
      this.peer = peer;
    }
  }

  private record Part<T>(Source source, T content) {}

  private final PeerConnections connections;
  private final int maxWindowParts;
  private final List<Source> sources = new ArrayList<>();
  private final Semaphore largeCallPermits = new Semaphore(MAX_LARGE_CALLS, true);
  private int windowParts;

  ParallelDownload(
      PeerConnections connections, Collection<NodeDefinition> peers, int maxWindowParts) {
    this(connections, peers, maxWindowParts, maxWindowParts);
  }

  /**
   * The window grows from {@code initialWindowParts} only while parts arrive well within their
   * timeout, because concurrent parts share the link and could all exceed it.
   */
  ParallelDownload(
      PeerConnections connections,
      Collection<NodeDefinition> peers,
      int initialWindowParts,
      int maxWindowParts) {
    windowParts = initialWindowParts;
    this.maxWindowParts = maxWindowParts;
    this.connections = connections;
    peers.stream()
        .filter(peer -> !connections.hasLied(peer))
        .forEach(peer -> sources.add(new Source(peer)));
  }

  /**
   * A {@link MalformedDataException} drops the source of the part. If {@code consumer} throws it,
   * and not the call, the download ends with it.
   */
  <T> void downloadParts(
      int count, IntFunction<PeerConnections.Call<T>> calls, PartConsumer<T> consumer)
      throws IOException, InterruptedException {
    Deque<Future<Part<T>>> pending = new ArrayDeque<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int index = 0; index < count; index++) {
          while (pending.size() < Math.min(getWindowParts(), count - index)) {
            PeerConnections.Call<T> call = calls.apply(index + pending.size());
            pending.add(executor.submit(() -> downloadPart(call)));
          }
          Part<T> part = awaitPart(pending.removeFirst());
          long startNanos = System.nanoTime();
          consumePart(consumer, index, part);
          connections.getDownloadThrottle().pauseAfter(startNanos, StateChunk.TARGET_BYTES);
        }
      } catch (SourcesUnavailableException e) {
        connections.doublePartTimeout();
        throw e;
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private <T> void consumePart(PartConsumer<T> consumer, int index, Part<T> part)
      throws IOException, InterruptedException {
    try {
      consumer.acceptPart(index, part.content());
    } catch (MalformedDataException e) {
      connections.recordLie(part.source().peer, String.valueOf(e.getMessage()));
      dropSource(part.source());
      throw e;
    }
  }

  private <T> Part<T> downloadPart(PeerConnections.Call<T> call)
      throws SourcesUnavailableException, InterruptedException {
    while (true) {
      Source source = acquireSource();
      long startNanos = System.nanoTime();
      Optional<T> part;
      source.callPermits.acquire();
      try {
        part = requestPart(source, call);
      } finally {
        source.callPermits.release();
      }
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      releaseSource(source, part.isPresent(), System.nanoTime() - startNanos);
      if (part.isPresent()) {
        return new Part<>(source, part.get());
      }
    }
  }

  private <T> Optional<T> requestPart(Source source, PeerConnections.Call<T> call)
      throws InterruptedException {
    Optional<Optional<T>> response =
        connections.tryCall(source.peer, connections.getPartTimeout(), limitToNormalSize(call));
    if (response.isEmpty() || response.get().isPresent()) {
      return response.flatMap(part -> part);
    }
    largeCallPermits.acquire();
    try {
      if (isDropped(source)) {
        return Optional.empty();
      }
      Optional<T> part =
          connections.tryCall(
              source.peer,
              connections.getPartTimeout(),
              stub -> call.callPeer(stub.withMaxInboundMessageSize(MAX_PART_BYTES)));
      if (part.isEmpty()) {
        // Before the permit passes to the same source's next call, which could stall too.
        dropSource(source);
      }
      return part;
    } finally {
      largeCallPermits.release();
    }
  }

  /** The result is empty if the part is larger, which gRPC detects from its length prefix. */
  private static <T> PeerConnections.Call<Optional<T>> limitToNormalSize(
      PeerConnections.Call<T> call) {
    return stub -> {
      try {
        return Optional.of(call.callPeer(stub.withMaxInboundMessageSize(MAX_NORMAL_PART_BYTES)));
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.RESOURCE_EXHAUSTED) {
          throw e;
        }
        return Optional.empty();
      }
    };
  }

  private synchronized boolean isDropped(Source source) {
    return !sources.contains(source);
  }

  private synchronized void dropSource(Source source) {
    sources.remove(source);
  }

  private synchronized int getWindowParts() {
    return Math.clamp((long) WINDOW_PARTS_PER_SOURCE * sources.size(), 1, windowParts);
  }

  private synchronized Source acquireSource() throws SourcesUnavailableException {
    Source best =
        sources.stream()
            .min(
                Comparator.comparingDouble(
                    source -> (source.requestCount + 1) * source.latencyNanos))
            .orElseThrow(() -> new SourcesUnavailableException("every source has failed"));
    best.requestCount++;
    return best;
  }

  private synchronized void releaseSource(Source source, boolean hasSucceeded, long elapsedNanos) {
    source.requestCount--;
    source.latencyNanos = 0.75 * source.latencyNanos + 0.25 * elapsedNanos;
    if (!hasSucceeded) {
      sources.remove(source);
    } else if (elapsedNanos < connections.getPartTimeout().toNanos() / TIMEOUT_MARGIN_FACTOR) {
      windowParts = Math.min(windowParts + 1, maxWindowParts);
    }
  }

  private static <T> T awaitPart(Future<T> part) throws IOException, InterruptedException {
    try {
      return part.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException("a download failed", e);
      }
    }
  }
}
