package org.wuhollow.simulation;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.catchup.PeerLedgerClient;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.marker.MarkerClient;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.testsupport.EventQueue;

/** The marker services and the ledgers of all peers. A call takes 3 ms. */
public final class SimulatedPeers {
  private static final long REQUEST_DELAY_MS = 2;
  private static final long RESPONSE_DELAY_MS = 1;

  private final EventQueue events;

  /** By peer ID, and then by orderer ID. */
  private final Map<Integer, Map<Integer, OptionalMarker>> markersByPeer = new HashMap<>();

  private final Map<Integer, OptionalMarker> falseMarkersByPeer = new HashMap<>();
  private final Map<Integer, Long> restartTimesMsByPeer = new HashMap<>();

  private final NavigableMap<Long, Block> blocks = new TreeMap<>();
  private final Map<Integer, Long> maxHeightsByPeer = new HashMap<>();
  private final Map<Integer, SignedHeader> falseHeadsByPeer = new HashMap<>();
  private final Map<Integer, Long> configurationNumbersByPeer = new HashMap<>();
  private boolean withholdsBlocks;
  private boolean withholdsUpdates;
  private long blockRequestCount;
  private long continuousSinceMs = -TimeUnit.DAYS.toMillis(1);

  public SimulatedPeers(EventQueue events) {
    this.events = events;
  }

  public void stopPeer(int peerId, long durationMs) {
    restartTimesMsByPeer.put(peerId, events.getTimeMs() + durationMs);
  }

  public void startAllPeers() {
    restartTimesMsByPeer.clear();
  }

  /** Makes all peers report that a long outage has just ended. */
  public void recordLongOutage() {
    continuousSinceMs = events.getTimeMs();
  }

  public void eraseMarker(int peerId) {
    markersByPeer.remove(peerId);
  }

  /** Makes the peer report {@code marker} for every orderer, whatever it holds. */
  public void setFalseMarker(int peerId, OptionalMarker marker) {
    falseMarkersByPeer.put(peerId, marker);
  }

  public boolean hasMarker(int peerId, int ordererId) {
    return markersByPeer
        .getOrDefault(peerId, Map.of())
        .getOrDefault(ordererId, OptionalMarker.getDefaultInstance())
        .hasMarker();
  }

  /** Gives every peer a final block, unless they hold one at {@code height}. */
  public void addBlock(long height, Block block) {
    blocks.putIfAbsent(height, block);
  }

  public Block getBlock(long height) {
    return Objects.requireNonNull(blocks.get(height));
  }

  /** Keeps the first {@code count} signatures of each block, as an earlier release wrote them. */
  public void truncateSignatures(int count) {
    blocks.replaceAll(
        (_, block) ->
            block.toBuilder()
                .setSignedHeader(
                    block.getSignedHeader().toBuilder()
                        .clearSignatures()
                        .addAllSignatures(
                            block.getSignedHeader().getSignaturesList().subList(0, count)))
                .build());
  }

  /** Makes the peer one that has received no block above {@code height}. */
  public void setMaxHeight(int peerId, long height) {
    maxHeightsByPeer.put(peerId, height);
  }

  public void setKnownConfigurationNumber(int peerId, long number) {
    configurationNumbersByPeer.put(peerId, number);
  }

  public void setFalseHead(int peerId, SignedHeader head) {
    falseHeadsByPeer.put(peerId, head);
  }

  /** Makes all peers show their heads, but send no block. */
  public void setWithholdsBlocks(boolean withholds) {
    withholdsBlocks = withholds;
  }

  /** Makes all peers send no updates, like a peer of 0.4.0 that is not ready. */
  public void setWithholdsUpdates(boolean withholds) {
    withholdsUpdates = withholds;
  }

  public long getBlockRequestCount() {
    return blockRequestCount;
  }

  public MarkerClient createClient(int ordererId, Scheduler scheduler) {
    return (peerId, request, callback) ->
        callPeer(peerId, scheduler, () -> exchangeMarker(ordererId, peerId, request), callback);
  }

  public PeerLedgerClient createLedgerClient(Scheduler scheduler) {
    return new PeerLedgerClient() {
      @Override
      public void fetchHead(int peerId, Consumer<@Nullable HeadResponse> callback) {
        callPeer(
            peerId,
            scheduler,
            () ->
                getHead(peerId).toBuilder()
                    .setKnownConfigurationNumber(
                        configurationNumbersByPeer.getOrDefault(peerId, 0L))
                    .build(),
            callback);
      }

      @Override
      public void fetchUpdates(
          int peerId, long knownNumber, Consumer<@Nullable ConfigurationResponse> callback) {
        callPeer(peerId, scheduler, () -> listUpdates(peerId, knownNumber), callback);
      }

      @Override
      public void fetchBlocks(
          int peerId, DeliverRequest range, Predicate<Block> onBlock, Runnable onEnd) {
        blockRequestCount++;
        Consumer<@Nullable List<Block>> callback =
            response -> {
              if (response != null && !withholdsBlocks) {
                var _ = response.stream().allMatch(onBlock);
              }
              onEnd.run();
            };
        callPeer(peerId, scheduler, () -> listBlocks(peerId, range), callback);
      }
    };
  }

  private <T> void callPeer(
      int peerId, Scheduler scheduler, Supplier<T> handler, Consumer<@Nullable T> callback) {
    events.schedule(
        REQUEST_DELAY_MS,
        () -> {
          boolean isStopped = events.getTimeMs() < restartTimesMsByPeer.getOrDefault(peerId, 0L);
          T response = isStopped ? null : handler.get();
          scheduler.schedule(RESPONSE_DELAY_MS, () -> callback.accept(response));
        });
  }

  private OptionalMarker exchangeMarker(int ordererId, int peerId, OptionalMarker request) {
    Map<Integer, OptionalMarker> markers =
        markersByPeer.computeIfAbsent(peerId, _ -> new HashMap<>());
    OptionalMarker stored = markers.getOrDefault(ordererId, OptionalMarker.getDefaultInstance());
    OptionalMarker raised = VoteMarkers.applyRequest(stored, request);
    markers.put(ordererId, raised);
    return falseMarkersByPeer.getOrDefault(peerId, raised).toBuilder()
        .setContinuousMs(events.getTimeMs() - continuousSinceMs)
        .build();
  }

  private NavigableMap<Long, Block> getLedger(int peerId) {
    return blocks.headMap(maxHeightsByPeer.getOrDefault(peerId, Long.MAX_VALUE), true);
  }

  private HeadResponse getHead(int peerId) {
    SignedHeader falseHead = falseHeadsByPeer.get(peerId);
    if (falseHead != null) {
      return HeadResponse.newBuilder().setHead(falseHead).build();
    }
    Map.Entry<Long, Block> head = getLedger(peerId).lastEntry();
    return head == null
        ? HeadResponse.getDefaultInstance()
        : HeadResponse.newBuilder().setHead(head.getValue().getSignedHeader()).build();
  }

  private List<Block> listBlocks(int peerId, DeliverRequest range) {
    return getLedger(peerId).entrySet().stream()
        .filter(
            entry ->
                entry.getKey() >= range.getStartHeight() && entry.getKey() <= range.getEndHeight())
        .map(Map.Entry::getValue)
        .toList();
  }

  private ConfigurationResponse listUpdates(int peerId, long knownNumber) {
    if (withholdsUpdates) {
      return ConfigurationResponse.getDefaultInstance();
    }
    List<ByteString> updates =
        getLedger(peerId).values().stream()
            .filter(
                block ->
                    BlockHeader.decode(block.getSignedHeader().getHeader()).kind()
                        == BlockHeader.Kind.CONFIGURATION)
            .skip(knownNumber)
            .map(block -> block.getPayloads(0))
            .toList();
    return ConfigurationResponse.newBuilder().addAllUpdates(updates).build();
  }
}
