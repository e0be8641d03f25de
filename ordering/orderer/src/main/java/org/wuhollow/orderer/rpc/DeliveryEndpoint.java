package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.StreamAdmission;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.StreamWriter;

/**
 * Streams final blocks. Recent blocks come from memory; older ones are read by a separate thread at
 * a limited rate, so that history never delays the head.
 */
public final class DeliveryEndpoint extends DeliveryServiceGrpc.DeliveryServiceImplBase
    implements AutoCloseable {
  private static final int MAX_SUBSCRIBERS = 128;
  private static final int MAX_SUBSCRIBERS_PER_ORGANIZATION = 16;
  private static final int HISTORY_BYTES_PER_SECOND = 40 << 20;

  /** The usual number of peers that follow one orderer. */
  private static final int MAX_CREDITED_SUBSCRIBERS = 2;

  private static final int MAX_NONCE_BYTES = 64;
  private static final long MAX_WAITING_REPORT_BYTES = 64 << 10;

  private final StreamAdmission admission;
  private final BlockSource source;
  private final Orderer orderer;
  private final UnaryOperator<List<PayloadWaste>> wasteDecorator;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final Scheduler scheduler;
  private final OrdererMetrics metrics;
  private final LoopInbox reportInbox;
  private final Set<Subscriber> subscribers = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isNotificationPending = new AtomicBoolean();
  private final AtomicLong unnotifiedBytes = new AtomicLong();
  private final ScheduledExecutorService liveExecutor = createExecutor("orderer-delivery");
  private final ScheduledExecutorService historyExecutor = createExecutor("orderer-history");

  /** Used by the live executor only. */
  private final TokenBucket historyRate;

  public DeliveryEndpoint(
      int ordererId,
      BlockSource source,
      Orderer orderer,
      UnaryOperator<List<PayloadWaste>> wasteDecorator,
      Supplier<NetworkConfiguration> configurationSupplier,
      Scheduler scheduler,
      OrdererMetrics metrics) {
    admission = new StreamAdmission(ordererId);
    this.source = source;
    this.orderer = orderer;
    this.wasteDecorator = wasteDecorator;
    this.configurationSupplier = configurationSupplier;
    this.scheduler = scheduler;
    this.metrics = metrics;
    reportInbox = new LoopInbox(scheduler, MAX_WAITING_REPORT_BYTES);
    historyRate =
        new TokenBucket(
            HISTORY_BYTES_PER_SECOND,
            HISTORY_BYTES_PER_SECOND / 8.0,
            scheduler.getMonotonicTimeMs());
  }

  private static ScheduledExecutorService createExecutor(String name) {
    var executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    return executor;
  }

  /** Sends the source's new blocks to the subscribers that wait for them. */
  public void notifySubscribers(int newBlockBytes) {
    if (subscribers.isEmpty()) {
      return;
    }
    unnotifiedBytes.addAndGet(newBlockBytes);
    if (isNotificationPending.compareAndSet(false, true)) {
      liveExecutor.execute(
          () -> {
            isNotificationPending.set(false);
            creditLaggingSubscribers(unnotifiedBytes.getAndSet(0));
            subscribers.forEach(Subscriber::sendBlocks);
          });
    }
  }

  /**
   * A subscriber that has fallen out of the cache reads from the disk what it would have got live.
   * Without this credit it could never return once the ledger grows faster than its share of {@link
   * #HISTORY_BYTES_PER_SECOND}.
   */
  private void creditLaggingSubscribers(long newBytes) {
    long laggingCount =
        subscribers.stream()
            .filter(subscriber -> subscriber.isReading && !subscriber.isRange())
            .limit(MAX_CREDITED_SUBSCRIBERS)
            .count();
    historyRate.charge((double) (-newBytes * laggingCount));
  }

  @Override
  public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
    if (request.getNonce().size() > MAX_NONCE_BYTES) {
      responses.onError(
          Status.INVALID_ARGUMENT
              .withDescription("nonce exceeds " + MAX_NONCE_BYTES + " bytes")
              .asException());
      return;
    }
    CallerIdentity caller = CallerIdentity.getCurrent();
    long height = request.getCommittedHeight();
    boolean isPeer = configurationSupplier.get().findPeer(caller.nodeId()) != null;
    if (height >= 0 && isPeer && !request.getNeedsReceivedHead()) {
      var _ =
          reportInbox.offer(
              caller.organizationId(),
              request.getSerializedSize(),
              () -> {
                orderer.reportPeerHeight(caller.organizationId(), height);
                orderer.reportPeerClock(
                    caller.nodeId(), request.getWallTimeMs(), request.getEchoedClockStampMs());
                orderer.reportPeerWaste(
                    caller.organizationId(), height, wasteDecorator.apply(request.getWasteList()));
              });
    }
    HeadResponse.Builder response = HeadResponse.newBuilder().setNonce(request.getNonce());
    if (!request.getNeedsSequences()) {
      sendHead(response.setIsCurrent(orderer.getStatus().isCurrent()), responses);
    } else if (!isPeer
        || !reportInbox.offer(
            caller.organizationId(), 0, () -> sendHeadWithSequences(response, responses))) {
      sendHead(response, responses);
    }
  }

  private void sendHeadWithSequences(
      HeadResponse.Builder response, StreamObserver<HeadResponse> responses) {
    orderer.requestFinality(
        progress -> {
          if (progress != null) {
            response
                .setIsCurrent(true)
                .setAcceptedSequence(progress.acceptedSequence())
                .setFinalSequence(progress.deliveredSequence());
          }
          sendHead(response, responses);
        });
  }

  /** Reads the head last, so that the other fields of {@code response} also hold for it. */
  private void sendHead(HeadResponse.Builder response, StreamObserver<HeadResponse> responses) {
    response.setFirstHeight(source.getFirstHeight()).setClockStampMs(orderer.readClockStampMs());
    orderer.findPeersVouchAgeMs().ifPresent(response::setPeersVouchAgeMs);
    SignedHeader head = source.getHeadHeader();
    responses.onNext((head == null ? response : response.setHead(head)).build());
    responses.onCompleted();
  }

  @Override
  public synchronized void deliver(DeliverRequest request, StreamObserver<Block> responses) {
    Subscriber subscriber = new Subscriber(CallerIdentity.getCurrent(), request, responses);
    if (!CallerIdentity.getCurrent().isNode()) {
      subscriber.fail(
          Status.PERMISSION_DENIED.withDescription(
              "an orderer delivers blocks only to nodes; read them from a peer"));
    } else if (subscriber.nextHeight < 1 || subscriber.endHeight < subscriber.nextHeight) {
      subscriber.fail(
          Status.INVALID_ARGUMENT.withDescription(
              "start_height must be at least 1 and at most end_height"));
    } else if (!admission.isAdmitted(
        configurationSupplier.get(),
        subscriber.nodeId,
        subscribers.stream().map(other -> other.nodeId).toList())) {
      subscriber.fail(Status.RESOURCE_EXHAUSTED.withDescription(StreamAdmission.REFUSAL));
    } else if (!addSubscriber(subscriber)) {
      subscriber.fail(
          Status.RESOURCE_EXHAUSTED.withDescription(
              String.format(
                  Locale.ROOT,
                  "an orderer serves %d subscribers, and %d per organization; subscribe to a peer",
                  MAX_SUBSCRIBERS,
                  MAX_SUBSCRIBERS_PER_ORGANIZATION)));
    } else {
      subscriber.writer.setOnDrained(() -> liveExecutor.execute(subscriber::sendBlocks));
      liveExecutor.execute(subscriber::sendBlocks);
    }
  }

  private boolean addSubscriber(Subscriber added) {
    subscribers.stream()
        .filter(other -> other.nodeId == added.nodeId && other.isRange() == added.isRange())
        .forEach(other -> other.fail(Status.ABORTED.withDescription(StreamAdmission.REPLACEMENT)));
    long organizationCount =
        subscribers.stream().filter(other -> other.organizationId == added.organizationId).count();
    if (subscribers.size() >= MAX_SUBSCRIBERS
        || organizationCount >= MAX_SUBSCRIBERS_PER_ORGANIZATION) {
      return false;
    }
    subscribers.add(added);
    metrics.setBacklog(OrdererMetrics.Backlog.SUBSCRIBERS, subscribers.size());
    return true;
  }

  @Override
  public void close() {
    liveExecutor.shutdown();
    historyExecutor.shutdown();
  }

  /** Its mutable fields belong to the live executor. */
  private final class Subscriber {
    private final int organizationId;
    private final int nodeId;
    private final long endHeight;
    private final StreamWriter<Block> writer;
    private long nextHeight;
    private boolean isReading;
    private volatile Future<?> scheduledRead = CompletableFuture.completedFuture(null);

    Subscriber(CallerIdentity caller, DeliverRequest request, StreamObserver<Block> responses) {
      organizationId = caller.organizationId();
      nodeId = caller.nodeId();
      nextHeight = request.getStartHeight();
      endHeight = request.getEndHeight() == 0 ? Long.MAX_VALUE : request.getEndHeight();
      // A block is offered only to a ready stream, so at most one is ever queued.
      writer = StreamWriter.forServer(responses, 1, this::unsubscribe);
    }

    boolean isRange() {
      return endHeight != Long.MAX_VALUE;
    }

    void sendBlocks() {
      while (!isReading && nextHeight <= source.getHeight() && writer.isReady()) {
        if (configurationSupplier.get().findOrganization(organizationId) == null) {
          fail(Status.PERMISSION_DENIED.withDescription("the organization has left the network"));
          return;
        }
        Block block = source.findCachedBlock(nextHeight);
        if (block != null) {
          sendBlock(block);
        } else {
          isReading = true;
          scheduleRead(nextHeight);
        }
      }
    }

    private void scheduleRead(long height) {
      Runnable read =
          () -> {
            try {
              Block block = source.readBlock(height);
              liveExecutor.execute(() -> finishRead(block));
            } catch (RuntimeException e) {
              fail(Status.UNAVAILABLE.withDescription("cannot read block " + height).withCause(e));
            }
          };
      scheduledRead =
          historyExecutor.schedule(
              read, historyRate.getDelayMs(scheduler.getMonotonicTimeMs()), TimeUnit.MILLISECONDS);
      // Another thread can have unsubscribed before the assignment.
      if (writer.isClosed()) {
        scheduledRead.cancel(false);
      }
    }

    private void finishRead(@Nullable Block block) {
      isReading = false;
      if (block != null) {
        historyRate.charge(block.getSerializedSize());
        sendBlock(block);
        sendBlocks();
      } else if (nextHeight < source.getFirstHeight()) {
        fail(
            Status.OUT_OF_RANGE.withDescription(
                String.format(
                    Locale.ROOT,
                    "block %d is pruned; this orderer's first block is %d",
                    nextHeight,
                    source.getFirstHeight())));
      } else {
        fail(
            Status.UNAVAILABLE.withDescription(
                String.format(
                    Locale.ROOT,
                    "block %d is damaged and is being repaired; use another source",
                    nextHeight)));
      }
    }

    private void sendBlock(Block block) {
      if (writer.offer(block) && nextHeight++ == endHeight) {
        writer.complete();
        unsubscribe();
      }
    }

    void fail(Status status) {
      writer.fail(status);
      unsubscribe();
    }

    /** The subscriber limits bound the reads only if each read ends with its subscriber. */
    private void unsubscribe() {
      scheduledRead.cancel(false);
      subscribers.remove(this);
      metrics.setBacklog(OrdererMetrics.Backlog.SUBSCRIBERS, subscribers.size());
    }
  }
}
