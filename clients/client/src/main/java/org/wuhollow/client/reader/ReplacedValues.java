package org.wuhollow.client.reader;

import com.google.common.collect.Comparators;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.HistoryKeepers;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesRequest.Change;
import org.wuhollow.protocol.ReplacedValuesResponse.Value;

/** Fetches the values that transactions replaced from an own peer's history. Thread-safe. */
final class ReplacedValues {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_CALL_CHANGE_COUNT = 2_000;

  /** A default peer that may have the history gets this long to restart. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(10);

  /** Asking peers that lack the call again for each block would slow a stream. */
  private static final Duration UNSUPPORTED_LIFETIME = Duration.ofSeconds(5);

  private volatile long unsupportedNanos = System.nanoTime() - UNSUPPORTED_LIFETIME.toNanos();

  /** By ID, since when a peer has failed. */
  private final Map<Integer, Long> outageNanosByPeerId = new ConcurrentHashMap<>();

  /** Returns one value for each change. All are absent while the peers run release 0.4.0. */
  List<Value> fetchValues(PeerCaller caller, List<Change> changes) {
    List<Value> values = new ArrayList<>(changes.size());
    while (values.size() < changes.size()) {
      List<Change> part =
          changes.subList(
              values.size(), Math.min(changes.size(), values.size() + MAX_CALL_CHANGE_COUNT));
      List<Value> fetched =
          System.nanoTime() - unsupportedNanos < UNSUPPORTED_LIFETIME.toNanos()
              ? List.of()
              : fetchFirstValues(caller, part);
      values.addAll(
          fetched.isEmpty()
              ? Collections.nCopies(part.size(), Value.getDefaultInstance())
              : fetched);
    }
    return values;
  }

  /** Returns none if the default peers lack the call. */
  private List<Value> fetchFirstValues(PeerCaller caller, List<Change> changes) {
    var search =
        new Search(
            ReplacedValuesRequest.newBuilder().addAllChanges(changes).build(),
            caller.listPeers(caller.getOrganizationId()));
    List<Value> values =
        caller.callHistoryPeer(caller.getOrganizationId(), TIMEOUT, ignored -> {}, search::askPeer);
    if (values.isEmpty()) {
      unsupportedNanos = System.nanoTime();
    }
    return values;
  }

  /**
   * Ends with the first complete answer. An incomplete one adds events to every party's stream, so
   * it counts only from a default peer, and only once no other peer can soon give a better one.
   */
  private final class Search {
    private final ReplacedValuesRequest request;
    private final List<NodeDefinition> peers;
    private final Set<Integer> exhaustedPeerIds = new HashSet<>();
    private @Nullable List<Value> incompleteValues;

    Search(ReplacedValuesRequest request, List<NodeDefinition> peers) {
      this.request = request;
      this.peers = peers;
    }

    List<Value> askPeer(NodeDefinition peer, Channel channel, Duration timeout) {
      boolean isKeeper = HistoryKeepers.isDefaultKeeper(peers, peer.getId());
      StatusRuntimeException failure;
      try {
        List<Value> values = requestValues(channel, Comparators.min(timeout, ATTEMPT_TIMEOUT));
        outageNanosByPeerId.remove(peer.getId());
        if (!values.isEmpty() && values.stream().noneMatch(Value::getIsUnknown)) {
          return values;
        }
        if (isKeeper && (incompleteValues == null || !values.isEmpty())) {
          incompleteValues = values;
        }
        exhaustedPeerIds.add(peer.getId());
        failure =
            Status.UNAVAILABLE
                .withDescription("it cannot supply the records that a block replaced")
                .asRuntimeException();
      } catch (StatusRuntimeException e) {
        failure = e;
        recordFailure(peer.getId(), isKeeper, e.getStatus().getCode());
      }
      if (incompleteValues == null || exhaustedPeerIds.size() < peers.size()) {
        throw failure;
      }
      return incompleteValues;
    }

    private List<Value> requestValues(Channel channel, Duration timeout) {
      try {
        return PeerCaller.createStub(channel, timeout).findReplacedValues(request).getValuesList();
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
          throw e;
        }
        return List.of();
      }
    }

    /** A peer whose history is being built, or that is busy, is worth waiting for. */
    private void recordFailure(int peerId, boolean isKeeper, Status.Code code) {
      if (code != Status.Code.UNAVAILABLE && code != Status.Code.DEADLINE_EXCEEDED) {
        outageNanosByPeerId.remove(peerId);
        exhaustedPeerIds.remove(peerId);
        return;
      }
      long outageNanos = outageNanosByPeerId.computeIfAbsent(peerId, id -> System.nanoTime());
      if (!isKeeper || System.nanoTime() - outageNanos > OUTAGE_TIMEOUT.toNanos()) {
        exhaustedPeerIds.add(peerId);
      }
    }
  }
}
