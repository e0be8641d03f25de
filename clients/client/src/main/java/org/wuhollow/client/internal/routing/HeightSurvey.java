package org.wuhollow.client.internal.routing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.client.internal.runtime.EventLoop;

/**
 * Asks all own peers for their heights. A peer that is behind answers promptly, so only another
 * peer's height shows its lag. Later requests carry that height, and so leave the peer.
 */
public final class HeightSurvey {
  private static final long TIMEOUT_MS = 1_500;
  private static final long BACKGROUND_INTERVAL_MS = 1_000;

  private static final long MAX_RECENT_AGE_MS = 500;

  private final Topology topology;
  private final List<Runnable> nextCallbacks = new ArrayList<>();

  /** Those of the running survey. */
  private final List<Runnable> runningCallbacks = new ArrayList<>();

  private boolean isRunning;
  private long completedTimeMs = Long.MIN_VALUE;
  private long completedStartTimeMs = Long.MIN_VALUE;

  HeightSurvey(Topology topology) {
    this.topology = topology;
  }

  /** Returns when the last completed survey started. */
  public long getCompletedStartTimeMs() {
    return completedStartTimeMs;
  }

  /** Runs {@code callback} after a survey that starts now or later. */
  public void surveyPeers(Runnable callback) {
    nextCallbacks.add(callback);
    startIfNeeded();
  }

  /**
   * Runs {@code callback} at once if a survey has just ended, and otherwise when the next one ends.
   * A silent peer thus delays it by at most one timeout.
   */
  public void awaitRecentSurvey(Runnable callback) {
    if (topology.getLoop().getTimeMs() < completedTimeMs + MAX_RECENT_AGE_MS) {
      callback.run();
    } else if (isRunning) {
      runningCallbacks.add(callback);
    } else {
      surveyPeers(callback);
    }
  }

  /** Starts a survey unless one started recently. */
  public void surveyInBackground() {
    if (!isRunning
        && topology.getLoop().getTimeMs() >= completedStartTimeMs + BACKGROUND_INTERVAL_MS) {
      surveyPeers(() -> {});
    }
  }

  private void startIfNeeded() {
    if (!isRunning && !nextCallbacks.isEmpty()) {
      isRunning = true;
      runningCallbacks.addAll(nextCallbacks);
      nextCallbacks.clear();
      new Round().sendRequests();
    }
  }

  private final class Round {
    private final long startTimeMs = topology.getLoop().getTimeMs();
    private final Set<Peer> awaitedPeers = new HashSet<>();
    private EventLoop.Timer timer = EventLoop.Timer.NONE;

    void sendRequests() {
      timer = topology.getLoop().schedule(TIMEOUT_MS, this::runCallbacks);
      for (Peer peer : topology.getOwnGroup().getPeers()) {
        awaitedPeers.add(peer);
        peer.requestHeight(
            0,
            topology.getConfiguration().getNumber(),
            () -> {
              if (awaitedPeers.remove(peer) && awaitedPeers.isEmpty()) {
                runCallbacks();
              }
            });
      }
    }

    private void runCallbacks() {
      timer.cancel();
      awaitedPeers.clear();
      isRunning = false;
      completedStartTimeMs = startTimeMs;
      completedTimeMs = topology.getLoop().getTimeMs();
      List<Runnable> callbacks = List.copyOf(runningCallbacks);
      runningCallbacks.clear();
      startIfNeeded();
      callbacks.forEach(Runnable::run);
    }
  }
}
