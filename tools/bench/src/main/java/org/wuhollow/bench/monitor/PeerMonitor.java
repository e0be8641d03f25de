package org.wuhollow.bench.monitor;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.report.PeerUsage;

/** Samples each peer once a second, on a virtual thread each so that a dead one delays no other. */
public final class PeerMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final PeerUsage MISSED_SAMPLE = new PeerUsage(0, 0, 0, 0, 1);

  /** Initialized on first use, which parses the JDK's trust store. A warm-up samples no peer. */
  private static final class Http {
    static final HttpClient CLIENT =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
  }

  private final Map<String, PeerUsage> usages = new ConcurrentHashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final HeadTimeline timeline;
  private final BooleanSupplier isMeasuring;

  public PeerMonitor(HeadTimeline timeline, BooleanSupplier isMeasuring) {
    this.timeline = timeline;
    this.isMeasuring = isMeasuring;
  }

  public void startSampling(List<PeerEndpoint> peers) {
    for (PeerEndpoint peer : peers) {
      Duration offset = INTERVAL.multipliedBy(threads.size()).dividedBy(peers.size());
      threads.add(Thread.startVirtualThread(() -> samplePeer(peer, offset)));
    }
  }

  /** Returns the usage by peer name. */
  public Map<String, PeerUsage> getUsages() {
    return Map.copyOf(usages);
  }

  private void samplePeer(PeerEndpoint peer, Duration offset) {
    try {
      Thread.sleep(offset);
      MetricsSample previous = null;
      while (!Thread.currentThread().isInterrupted()) {
        boolean isMeasured = isMeasuring.getAsBoolean();
        long requestNanos = System.nanoTime();
        MetricsSample sample = fetchSample(peer);
        if (sample != null) {
          timeline.recordHeight(sample.height(), System.nanoTime());
        }
        if (isMeasured) {
          usages.merge(peer.name(), computeUsage(previous, sample, requestNanos), PeerUsage::add);
        }
        previous = isMeasured ? sample : null;
        Thread.sleep(INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private PeerUsage computeUsage(
      @Nullable MetricsSample previous, @Nullable MetricsSample sample, long requestNanos) {
    if (sample == null) {
      return MISSED_SAMPLE;
    }
    double lagMs = timeline.computeLagMs(sample.height(), requestNanos);
    return sample.computeUsageSince(previous == null ? sample : previous, lagMs);
  }

  private @Nullable MetricsSample fetchSample(PeerEndpoint peer) throws InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(peer.metricsUrl()).timeout(TIMEOUT).build();
    try {
      HttpResponse<String> response =
          Http.CLIENT.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200 ? MetricsSample.parseText(response.body()) : null;
    } catch (IOException | NumberFormatException _) {
      // Peers are expected to be down during fault runs. The report counts the missed samples.
      return null;
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}
