package org.wuhollow.peer.recovery;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.transport.Transport;

/**
 * Connections to other peers' recovery services, and the memory of which ones failed. They are
 * separate connections, so that bulk data never delays a head check. Thread-safe.
 */
final class PeerConnections implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerConnections.class);
  private static final Duration LIE_PENALTY = Duration.ofMinutes(30);
  private static final Duration FAILURE_MEMORY = Duration.ofMinutes(5);
  private static final Duration MIN_PART_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_PART_TIMEOUT_FACTOR = 8;
  private static final int MAX_NEEDED_CONCURRENT_CALLS = 16;
  private static final Duration SILENCE_INTERVAL = Duration.ofMillis(500);
  private static final Set<Status.Code> CONNECTION_FAILURES =
      Set.of(Status.Code.UNAVAILABLE, Status.Code.UNAUTHENTICATED, Status.Code.DEADLINE_EXCEEDED);

  /** A blocking call. It throws {@link MalformedDataException} if the answer is provably wrong. */
  @FunctionalInterface
  interface Call<T> {
    T callPeer(RecoveryServiceGrpc.RecoveryServiceBlockingStub stub);
  }

  private final Transport transport;
  private final Throttle downloadThrottle;
  private final Map<Integer, ManagedChannel> channelByNodeId = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lieNanosByNodeId = new ConcurrentHashMap<>();
  private final Map<Integer, Long> failureNanosByNodeId = new ConcurrentHashMap<>();
  private final AtomicInteger partTimeoutFactor = new AtomicInteger(1);

  PeerConnections(Transport transport) {
    this(transport, new Throttle(1, Long.MAX_VALUE));
  }

  PeerConnections(Transport transport, Throttle downloadThrottle) {
    this.transport = transport;
    this.downloadThrottle = downloadThrottle;
  }

  /** Returns the limit that all downloads over these connections share. */
  Throttle getDownloadThrottle() {
    return downloadThrottle;
  }

  Duration getPartTimeout() {
    return MIN_PART_TIMEOUT.multipliedBy(partTimeoutFactor.get());
  }

  /** The concurrent parts share a slow link, so that all of them can exceed the timeout. */
  void doublePartTimeout() {
    partTimeoutFactor.updateAndGet(factor -> Math.min(2 * factor, MAX_PART_TIMEOUT_FACTOR));
  }

  /** Returns nothing if the peer fails, exceeds {@code timeout} or lies. */
  <T> Optional<T> tryCall(NodeDefinition peer, Duration timeout, Call<T> call) {
    ManagedChannel channel;
    try {
      channel = channelByNodeId.computeIfAbsent(peer.getId(), transport::createChannel);
    } catch (IllegalArgumentException peerWasRemoved) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          call.callPeer(RecoveryServiceGrpc.newBlockingStub(channel).withDeadlineAfter(timeout)));
    } catch (StatusRuntimeException e) {
      if (!Thread.currentThread().isInterrupted()) {
        recordFailure(peer, String.valueOf(e.getMessage()));
        // Only a new channel has the peer's current address, and presents a renewed certificate.
        if (CONNECTION_FAILURES.contains(e.getStatus().getCode())
            && channelByNodeId.remove(peer.getId(), channel)) {
          channel.shutdown();
        }
      }
    } catch (MalformedDataException e) {
      recordLie(peer, String.valueOf(e.getMessage()));
    }
    return Optional.empty();
  }

  /**
   * Calls the peers in parallel, and returns the answers once {@code isEnough} accepts them or all
   * calls have ended.
   */
  <T> Map<NodeDefinition, T> callAll(
      Collection<NodeDefinition> peers,
      Duration timeout,
      Call<T> call,
      Predicate<Map<NodeDefinition, T>> isEnough)
      throws InterruptedException {
    return callEach(peers, timeout, _ -> call, isEnough);
  }

  /** Like {@link #callAll}, with a call that depends on the peer. */
  <T> Map<NodeDefinition, T> callEach(
      Collection<NodeDefinition> peers,
      Duration timeout,
      Function<NodeDefinition, Call<T>> calls,
      Predicate<Map<NodeDefinition, T>> isEnough)
      throws InterruptedException {
    return callPeers(
        List.copyOf(peers),
        timeout,
        calls,
        answers -> isEnough.test(answers) ? 0 : 1,
        peers.size());
  }

  /**
   * Calls the peers in order until {@code countMissing} is 0 for the answers, or all calls have
   * ended. Each call can need a TLS handshake, so only as many run at once as answers are missing.
   * Many concurrent handshakes on a busy core would all exceed {@code timeout}.
   */
  <T> Map<NodeDefinition, T> callInOrder(
      List<NodeDefinition> peers,
      Duration timeout,
      Call<T> call,
      ToIntFunction<Map<NodeDefinition, T>> countMissing)
      throws InterruptedException {
    return callPeers(peers, timeout, _ -> call, countMissing, 0);
  }

  /** Each call that ends without use adds a spare concurrent call, and silence doubles them. */
  private <T> Map<NodeDefinition, T> callPeers(
      List<NodeDefinition> peers,
      Duration timeout,
      Function<NodeDefinition, Call<T>> calls,
      ToIntFunction<Map<NodeDefinition, T>> countMissing,
      int initialSpareCount)
      throws InterruptedException {
    BlockingQueue<Map.Entry<NodeDefinition, Optional<T>>> results = new LinkedBlockingQueue<>();
    Map<NodeDefinition, T> answers = new LinkedHashMap<>();
    List<Thread> threads = new ArrayList<>();
    int spareCount = initialSpareCount;
    int missingCount = countMissing.applyAsInt(answers);
    try {
      for (int endedCount = 0; missingCount > 0 && endedCount < peers.size(); ) {
        int concurrentCount = Math.min(missingCount, MAX_NEEDED_CONCURRENT_CALLS) + spareCount;
        while (threads.size() < Math.min(peers.size(), endedCount + concurrentCount)) {
          NodeDefinition peer = peers.get(threads.size());
          threads.add(
              Thread.startVirtualThread(
                  () -> results.add(Map.entry(peer, tryCall(peer, timeout, calls.apply(peer))))));
        }
        Map.Entry<NodeDefinition, Optional<T>> result =
            results.poll(SILENCE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        if (result == null) {
          spareCount = Math.min(peers.size(), 2 * spareCount + 2);
          continue;
        }
        endedCount++;
        result.getValue().ifPresent(answer -> answers.put(result.getKey(), answer));
        int previousMissingCount = missingCount;
        missingCount = countMissing.applyAsInt(answers);
        spareCount += missingCount < previousMissingCount ? 0 : 1;
      }
    } finally {
      threads.forEach(Thread::interrupt);
    }
    return answers;
  }

  void recordLie(NodeDefinition peer, String reason) {
    if (!hasLied(peer)) {
      LOG.warn("Dropping source {}, which sent wrong data: {}", peer.getName(), reason);
    }
    lieNanosByNodeId.put(peer.getId(), System.nanoTime());
  }

  void recordFailure(NodeDefinition peer, String reason) {
    if (!hasFailedRecently(peer)) {
      LOG.info("Source {} failed: {}", peer.getName(), reason);
    }
    failureNanosByNodeId.put(peer.getId(), System.nanoTime());
  }

  boolean hasLied(NodeDefinition peer) {
    return isRecent(lieNanosByNodeId.get(peer.getId()), LIE_PENALTY);
  }

  boolean hasFailedRecently(NodeDefinition peer) {
    return isRecent(failureNanosByNodeId.get(peer.getId()), FAILURE_MEMORY);
  }

  /** Closes the connections. A later call opens its connection again. */
  @Override
  public void close() {
    partTimeoutFactor.set(1);
    channelByNodeId.values().forEach(ManagedChannel::shutdownNow);
    channelByNodeId.values().removeIf(ManagedChannel::isShutdown);
  }

  private static boolean isRecent(@Nullable Long eventNanos, Duration interval) {
    return eventNanos != null && System.nanoTime() - eventNanos < interval.toNanos();
  }
}
