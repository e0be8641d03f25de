package org.wuhollow.peer.marker;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.transport.CallerIdentity;

/** Stores and returns vote markers, also while the peer is not ready. */
public final class MarkerService extends MarkerServiceGrpc.MarkerServiceImplBase
    implements AutoCloseable {
  public static final String DIRECTORY_NAME = "markers";

  private static final int MAX_QUEUED_REQUESTS = 64;

  private final FileSystem fileSystem;
  private final Path directory;
  private final int organizationId;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
          Thread.ofPlatform().name("markers").daemon().factory());

  /** Confined to the executor's thread. */
  private final Map<Integer, MarkerFile> filesByOrderer = new HashMap<>();

  public MarkerService(NodeContext context, int organizationId) {
    this.fileSystem = context.getFileSystem();
    this.directory = context.getDataDirectory().resolve(DIRECTORY_NAME);
    this.organizationId = organizationId;
    this.configurationSupplier = context::getConfiguration;
  }

  @Override
  public void exchangeMarker(OptionalMarker request, StreamObserver<OptionalMarker> responses) {
    NodeDefinition orderer =
        configurationSupplier.get().findOrderer(CallerIdentity.getCurrent().nodeId());
    if (orderer == null || orderer.getOrganizationId() != organizationId) {
      responses.onError(
          Status.PERMISSION_DENIED
              .withDescription("only an orderer of the peer's organization may call ExchangeMarker")
              .asException());
      return;
    }
    try {
      executor.execute(() -> answerRequest(orderer.getId(), request, responses));
    } catch (RejectedExecutionException e) {
      responses.onError(
          Status.UNAVAILABLE.withDescription("the peer is busy or stopping").asException());
    }
  }

  private void answerRequest(
      int ordererId, OptionalMarker request, StreamObserver<OptionalMarker> responses) {
    try {
      MarkerFile file = filesByOrderer.get(ordererId);
      if (file == null) {
        file = new MarkerFile(fileSystem, directory, ordererId);
        filesByOrderer.put(ordererId, file);
      }
      responses.onNext(file.exchangeMarker(request));
      responses.onCompleted();
    } catch (IOException e) {
      responses.onError(
          Status.UNAVAILABLE
              .withDescription("cannot access " + directory + ": " + e.getMessage())
              .asException());
    }
  }

  @Override
  public void close() {
    executor.close();
    try {
      for (MarkerFile file : filesByOrderer.values()) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close a file in " + directory, e);
    }
  }
}
