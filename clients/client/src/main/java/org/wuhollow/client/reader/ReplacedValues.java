package org.wuhollow.client.reader;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesRequest.Change;
import org.wuhollow.protocol.ReplacedValuesResponse.Value;

/** Fetches the values that transactions replaced from an own peer's history. Thread-safe. */
final class ReplacedValues {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CALL_CHANGE_COUNT = 2_000;

  /** That many peers keep a history by default. */
  private static final int MAX_ASKED_PEER_COUNT = 2;

  /** Asking peers that lack the call again for each block would slow a stream. */
  private static final Duration UNSUPPORTED_LIFETIME = Duration.ofSeconds(5);

  private volatile long unsupportedNanos = System.nanoTime() - UNSUPPORTED_LIFETIME.toNanos();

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

  /** Asks a second peer if the first lacks the history. Returns none if both lack the call. */
  private List<Value> fetchFirstValues(PeerCaller caller, List<Change> changes) {
    ReplacedValuesRequest request =
        ReplacedValuesRequest.newBuilder().addAllChanges(changes).build();
    int peerCount =
        Math.min(caller.listPeers(caller.getOrganizationId()).size(), MAX_ASKED_PEER_COUNT);
    Set<Integer> askedPeerIds = new HashSet<>();
    List<Value> values = new ArrayList<>();
    caller.callHistoryPeer(
        caller.getOrganizationId(),
        TIMEOUT,
        ignored -> {},
        (peer, channel, timeout) -> {
          try {
            List<Value> answer =
                PeerCaller.createStub(channel, timeout).findReplacedValues(request).getValuesList();
            values.clear();
            values.addAll(answer);
          } catch (StatusRuntimeException e) {
            if (e.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
              throw e;
            }
          }
          askedPeerIds.add(peer.getId());
          if (askedPeerIds.size() < peerCount
              && (values.isEmpty() || values.stream().anyMatch(Value::getIsUnknown))) {
            throw Status.UNAVAILABLE
                .withDescription("its history lacks the records that a block replaced")
                .asRuntimeException();
          }
          return values;
        });
    if (values.isEmpty()) {
      unsupportedNanos = System.nanoTime();
    }
    return values;
  }
}
