package org.wuhollow.peer.marker;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.transport.CallerIdentity;

/** Stores and returns vote markers, also while the peer is not ready. */
public final class MarkerService extends MarkerServiceGrpc.MarkerServiceImplBase
    implements AutoCloseable {
  public static final String DIRECTORY_NAME = "markers";

  /** Of one orderer, which has at most four calls in flight. */
  private static final int MAX_QUEUED_REQUESTS = 16;

  /** Bounds the fsyncs that another member's faulty orderer can cause. */
  private static final long FOREIGN_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Path directory;
  private final MarkerDirectory markers;
  private final int organizationId;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final Map<Integer, OrdererQueue> queuesByOrderer = new HashMap<>();
  private boolean isClosed;

  public MarkerService(NodeContext context, int organizationId) {
    this.directory = context.getDataDirectory().resolve(DIRECTORY_NAME);
    this.markers = new MarkerDirectory(context.getFileSystem(), directory, context.getClock());
    this.organizationId = organizationId;
    this.configurationSupplier = context::getConfiguration;
  }

  @Override
  public void exchangeMarker(OptionalMarker request, StreamObserver<OptionalMarker> responses) {
    NodeDefinition orderer =
        configurationSupplier.get().findOrderer(CallerIdentity.getCurrent().nodeId());
    if (orderer == null) {
      responses.onError(
          Status.PERMISSION_DENIED
              .withDescription("only an orderer of the configuration may call ExchangeMarker")
              .asException());
    } else if (!enqueueRequest(orderer, request, responses)) {
      responses.onError(
          Status.UNAVAILABLE.withDescription("the peer is busy or stopping").asException());
    }
  }

  private synchronized boolean enqueueRequest(
      NodeDefinition orderer, OptionalMarker request, StreamObserver<OptionalMarker> responses) {
    if (isClosed) {
      return false;
    }
    OrdererQueue queue =
        queuesByOrderer.computeIfAbsent(orderer.getId(), _ -> new OrdererQueue(orderer));
    try {
      queue.executor.execute(() -> queue.answerRequest(request, responses));
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  @Override
  public void close() {
    List<OrdererQueue> queues;
    synchronized (this) {
      isClosed = true;
      queues = List.copyOf(queuesByOrderer.values());
    }
    try (markers) {
      for (OrdererQueue queue : queues) {
        queue.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close a file in " + directory, e);
    }
  }

  /** One orderer's requests, on a thread of their own, so that they delay no other orderer's. */
  private final class OrdererQueue {
    private final NodeDefinition orderer;
    private final ExecutorService executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            this::createThread);
    private @Nullable MarkerFile file;

    OrdererQueue(NodeDefinition orderer) {
      this.orderer = orderer;
    }

    /** The orderer's votes wait for this thread, so the history must not delay it. */
    private Thread createThread(Runnable loop) {
      Runnable task =
          () -> {
            var _ = ThreadPriorities.raiseCurrentThread();
            loop.run();
          };
      return Thread.ofPlatform().name("markers").daemon().unstarted(task);
    }

    void answerRequest(OptionalMarker request, StreamObserver<OptionalMarker> responses) {
      long startNanos = System.nanoTime();
      try {
        if (file == null) {
          file = markers.openFile(orderer.getId());
        }
        responses.onNext(
            file.exchangeMarker(request).toBuilder()
                .setContinuousMs(markers.getContinuousMs())
                .build());
        responses.onCompleted();
      } catch (IOException e) {
        responses.onError(
            Status.UNAVAILABLE
                .withDescription("cannot access " + directory + ": " + e.getMessage())
                .asException());
      }
      if (orderer.getOrganizationId() != organizationId) {
        LockSupport.parkNanos(startNanos + FOREIGN_REQUEST_INTERVAL_NANOS - System.nanoTime());
      }
    }

    void close() throws IOException {
      executor.close();
      if (file != null) {
        file.close();
      }
    }
  }
}
