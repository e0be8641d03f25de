package org.wuhollow.orderer.marker;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.marker.MarkerRegistryFile.Entry;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Holds the markers of the other orderers. A marker only rises, so none can become stale. One from
 * the disk is unconfirmed until this orderer's own markers show that the disk is no old copy, or
 * until its owner writes it again. Before a catch-up, either confirms it only up to some epoch.
 */
final class MarkerRegistry {
  static final long ALL_EPOCHS = Long.MAX_VALUE;

  /** Bounds the fsyncs that a faulty orderer can cause. */
  private static final long WRITE_INTERVAL_MS = 10;

  private static final int MAX_WAITING_REQUESTS_PER_ORDERER = 8;

  private record WaitingRequest(int ordererId, long nonce, VoteMarker marker) {}

  private final OrdererEnvironment environment;
  private final DiskAge diskAge;
  private final MarkerRegistryFile file;
  private final CoalescingTimer writeTimer;
  private final Map<Integer, Entry> entries = new TreeMap<>();

  /** Has a key for each orderer whose marker is not confirmed for all epochs. */
  private final Map<Integer, Long> confirmedEpochCounts = new HashMap<>();

  private final Map<Integer, VoteMarker> durableMarkers = new HashMap<>();
  private final Set<WaitingRequest> waitingRequests = new LinkedHashSet<>();

  /** Keeps a request from before this start, which may be too low, from replacing a lost marker. */
  private final long token;

  private boolean isWriting;
  private boolean hasUnwrittenChange;
  private long nextWriteTimeMs;

  MarkerRegistry(OrdererEnvironment environment, DiskAge diskAge) {
    this.diskAge = diskAge;
    this.environment = environment;
    file = new MarkerRegistryFile(environment.fileSystem(), environment.dataDirectory());
    writeTimer = new CoalescingTimer(environment.scheduler(), this::writeFile);
    token = environment.random().nextLong() | 1;
    nextWriteTimeMs = environment.scheduler().getMonotonicTimeMs();
    file.readEntries(diskAge).forEach(entry -> entries.put(entry.ordererId(), entry));
    entries.keySet().forEach(id -> confirmedEpochCounts.put(id, 0L));
    // An earlier process may have stopped before its last write was durable.
    file.writeEntries(List.copyOf(entries.values()));
  }

  /** The plugin's state can advance on an old disk too, so a later start must check this one. */
  void recordStartState(VoteMarker state) {
    for (Entry entry : listUnconfirmedEntries()) {
      if (entry.startState() == null) {
        putEntry(new Entry(entry.ordererId(), entry.marker(), state));
      }
    }
  }

  /** Confirms each marker for the epochs that {@code countEpochs} yields for its start state. */
  void confirmMarkers(ToLongFunction<VoteMarker> countEpochs) {
    for (Entry entry : listUnconfirmedEntries()) {
      VoteMarker startState = entry.startState();
      if (startState == null) {
        continue;
      }
      long epochCount = countEpochs.applyAsLong(startState);
      confirmedEpochCounts.merge(entry.ordererId(), epochCount, Math::max);
      if (epochCount == ALL_EPOCHS) {
        confirmMarker(entry.ordererId(), entry.marker());
      } else if (epochCount > startState.getEpoch()) {
        putEntry(
            new Entry(entry.ordererId(), entry.marker(), VoteMarkers.create(epochCount, 0, 0, 0)));
      }
    }
  }

  void acceptRequest(int senderId, SuspensionRequest message) {
    OptionalMarker request = message.getRequest();
    if (!message.hasRequest()) {
      // Release 0.2.0 would take any response as leave to vote without markers.
      return;
    }
    if (!request.hasMarker()) {
      sendResponse(senderId, message.getNonce(), getMarker(senderId));
    } else if (message.getEchoedToken() != token) {
      sendResponse(senderId, message.getNonce(), null);
    } else if (waitingRequests.stream().filter(each -> each.ordererId() == senderId).count()
        < MAX_WAITING_REQUESTS_PER_ORDERER) {
      applyRequest(senderId, request);
      waitingRequests.add(new WaitingRequest(senderId, message.getNonce(), request.getMarker()));
      answerDurableRequests();
    }
  }

  private void applyRequest(int ordererId, OptionalMarker request) {
    OptionalMarker stored = getMarker(ordererId);
    VoteMarker marker = VoteMarkers.applyRequest(stored, request).getMarker();
    Entry entry = entries.get(ordererId);
    if (entry != null && stored.getIsUnconfirmed() && request.getMarker().getIsProvisional()) {
      // The request says nothing about later epochs, and the stored marker can be of one.
      confirmedEpochCounts.merge(ordererId, request.getMarker().getEpoch() + 1, Math::max);
      VoteMarker raised =
          marker.toBuilder().setIsProvisional(entry.marker().getIsProvisional()).build();
      if (!raised.equals(durableMarkers.get(ordererId))) {
        putEntry(new Entry(ordererId, raised, entry.startState()));
      }
    } else if (stored.getIsUnconfirmed() || !marker.equals(durableMarkers.get(ordererId))) {
      confirmMarker(ordererId, marker);
    }
  }

  private List<Entry> listUnconfirmedEntries() {
    return entries.values().stream()
        .filter(entry -> confirmedEpochCounts.containsKey(entry.ordererId()))
        .toList();
  }

  private OptionalMarker getMarker(int ordererId) {
    Entry entry = entries.get(ordererId);
    return entry == null
        ? OptionalMarker.getDefaultInstance()
        : OptionalMarker.newBuilder()
            .setMarker(entry.marker())
            .setIsUnconfirmed(confirmedEpochCounts.containsKey(ordererId))
            .setConfirmedEpochCount(confirmedEpochCounts.getOrDefault(ordererId, 0L))
            .build();
  }

  private void confirmMarker(int ordererId, VoteMarker marker) {
    confirmedEpochCounts.remove(ordererId);
    putEntry(new Entry(ordererId, marker, null));
  }

  private void putEntry(Entry entry) {
    entries.put(entry.ordererId(), entry);
    hasUnwrittenChange = true;
    scheduleWrite();
  }

  private void scheduleWrite() {
    writeTimer.scheduleWithin(
        Math.max(0, nextWriteTimeMs - environment.scheduler().getMonotonicTimeMs()));
  }

  private void writeFile() {
    if (hasUnwrittenChange && !isWriting) {
      hasUnwrittenChange = false;
      isWriting = true;
      nextWriteTimeMs = environment.scheduler().getMonotonicTimeMs() + WRITE_INTERVAL_MS;
      List<Entry> written = List.copyOf(entries.values());
      environment
          .scheduler()
          .executeBlocking(() -> file.writeEntries(written), () -> finishWrite(written));
    }
  }

  private void finishWrite(List<Entry> written) {
    isWriting = false;
    written.forEach(entry -> durableMarkers.put(entry.ordererId(), entry.marker()));
    answerDurableRequests();
    scheduleWrite();
  }

  private void answerDurableRequests() {
    for (WaitingRequest request : List.copyOf(waitingRequests)) {
      VoteMarker durable = durableMarkers.get(request.ordererId());
      if (durable != null && VoteMarkers.covers(durable, request.marker())) {
        waitingRequests.remove(request);
        sendResponse(request.ordererId(), request.nonce(), getMarker(request.ordererId()));
      }
    }
  }

  private void sendResponse(int ordererId, long nonce, @Nullable OptionalMarker marker) {
    SuspensionResponse.Builder response =
        SuspensionResponse.newBuilder().setNonce(nonce).setToken(token);
    if (marker != null) {
      response.setResponse(marker.toBuilder().setContinuousMs(diskAge.getContinuousMs()));
    }
    environment
        .sender()
        .send(ordererId, OrdererMessage.newBuilder().setSuspensionResponse(response).build());
  }
}
