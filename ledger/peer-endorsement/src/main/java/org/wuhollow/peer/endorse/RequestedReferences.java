package org.wuhollow.peer.endorse;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.StateRow;

/**
 * Gives a reference the pending requests of only one operation. With two, an approver could apply
 * the outdated one, and a decline would end both. A state key lists the IDs of its requests.
 *
 * @param request the one that is being issued, stored or examined at {@code timeMs}
 */
record RequestedReferences(ApprovalRequests requests, ApprovalRequest request, long timeMs) {
  private static final int SCAN_ROWS = 64;

  /** Describes a pending request of another operation, and records no read. */
  Optional<String> describeRival() {
    return isActive() ? describeRival(listPendingIds(requests::findValue)) : Optional.empty();
  }

  /**
   * Lists the request under its reference, or rejects it. The read of that list is recorded, so one
   * of two concurrent requests conflicts.
   *
   * @return the value of its row in the queue, which is empty for a request that is not listed
   */
  byte[] addRequest(ContractContext context, String id) {
    if (!isActive()) {
      return new byte[0];
    }
    Set<String> ids = listPendingIds(key -> context.get(key).map(StateEntry::value));
    Optional<String> rival = describeRival(ids);
    if (rival.isPresent()) {
      throw new ContractRejection(rival.get());
    }
    // The requester's earlier request is of the same operation, with an outdated amount.
    String requester = request.proposal().identity();
    ids.removeIf(
        other -> requests.findRequest(other).orElseThrow().proposal().identity().equals(requester));
    ids.add(id);
    context.put(buildKey(requests.getNewestKeyNumber()), String.join(",", ids).getBytes(UTF_8));
    return new byte[] {1};
  }

  /**
   * Returns whether a later request of its requester has replaced the stored one with {@code id}.
   */
  boolean isReplaced(String id) {
    return isActive()
        && findListedIds(requests::findValue).filter(ids -> !ids.contains(id)).isPresent();
  }

  private boolean isActive() {
    return requests.snapshot().getConfiguration().hasFeature(RulesFeature.REQUESTED_REFERENCES);
  }

  private Optional<String> describeRival(Set<String> pendingIds) {
    return pendingIds.stream()
        .filter(
            id ->
                !requests
                    .findRequest(id)
                    .orElseThrow()
                    .proposal()
                    .computeRequestHash()
                    .equals(request.proposal().computeRequestHash()))
        .findFirst()
        .map(
            id ->
                "approval request %s for another function or other arguments is pending under this reference; decline it, and use another reference"
                    .formatted(id));
  }

  /** The reference is unused, so a request is pending unless it has expired or is void. */
  private Set<String> listPendingIds(Function<String, Optional<byte[]>> valueReader) {
    Set<String> ids =
        new LinkedHashSet<>(findListedIds(valueReader).orElseGet(this::scanUnlistedIds));
    ids.removeIf(id -> !isPendingUnderReference(id));
    return ids;
  }

  /** The list under the newest key counts, since each has taken over the pending requests. */
  private Optional<List<String>> findListedIds(Function<String, Optional<byte[]>> valueReader) {
    for (int keyNumber = requests.getNewestKeyNumber(); keyNumber >= 0; keyNumber--) {
      try {
        Optional<byte[]> value = valueReader.apply(buildKey(keyNumber));
        if (value.isPresent()) {
          return Optional.of(Splitter.on(',').splitToList(new String(value.get(), UTF_8)));
        }
      } catch (MissingKeyException _) {
        // A lost key must not stop new requests, and nobody can approve those that it encrypts.
      }
    }
    return Optional.empty();
  }

  private boolean isPendingUnderReference(String id) {
    try {
      return requests
          .findRequest(id)
          .filter(other -> other.proposal().reference().equals(request.proposal().reference()))
          .filter(other -> !other.isExpiredAt(timeMs) && !requests.hasRequesterChanged(other))
          .isPresent();
    } catch (MissingKeyException _) {
      return false;
    }
  }

  /** Returns the unexpired requests from before rules version 5, which head the queue. */
  private List<String> scanUnlistedIds() {
    List<String> ids = new ArrayList<>();
    ByteString startKey = createStateKey(requests.buildQueueKey(timeMs));
    ByteString endKey = createStateKey(requests.buildQueuePrefix() + "~");
    while (true) {
      List<StateRow> rows = requests.snapshot().scan(startKey, endKey, SCAN_ROWS);
      for (StateRow row : rows) {
        if (!row.entry().value().isEmpty()) {
          return ids;
        }
        String key = row.stateKey().toStringUtf8();
        ids.add(key.substring(key.lastIndexOf('-') + 1));
      }
      if (rows.size() < SCAN_ROWS) {
        return ids;
      }
      startKey = StateKeys.createSuccessor(rows.getLast().stateKey());
    }
  }

  private String buildKey(int keyNumber) {
    return requests.buildKey(
        "reference-" + requests.hashReference(request.proposal().reference(), keyNumber));
  }

  private static ByteString createStateKey(String key) {
    return StateKeys.create(StateKeys.IDENTITY_CONTRACT_ID, key);
  }
}
