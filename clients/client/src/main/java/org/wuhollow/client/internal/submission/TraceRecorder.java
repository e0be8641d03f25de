package org.wuhollow.client.internal.submission;

import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.client.OperationTrace.Stage;

/** Builds an operation's trace on the event loop. It is immutable after {@link #finish}. */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays that never leave this class.
final class TraceRecorder implements OperationTrace {
  private static final int STAGE_COUNT = Stage.values().length;
  private static final int EVENT_COUNT = Event.values().length;

  /** Records nothing, for operations without a listener. */
  static final TraceRecorder DISABLED = new TraceRecorder(0);

  static {
    DISABLED.finish(0);
  }

  private final int[] durationsMs = new int[STAGE_COUNT];
  private final int[] eventCounts = new int[EVENT_COUNT];
  private Stage stage = Stage.ADMISSION;
  private long stageStartMs;
  private String ordererName = "";
  private String peerName = "";
  private int longestWaitMs = -1;
  private Stage longestWaitStage = Stage.ADMISSION;
  private String longestWaitOrdererName = "";
  private String longestWaitPeerName = "";
  private boolean isFinished;

  TraceRecorder(long startTimeMs) {
    stageStartMs = startTimeMs;
  }

  void enterStage(Stage nextStage, long nowMs) {
    if (isFinished) {
      return;
    }
    int waitMs = Math.clamp(nowMs - stageStartMs, 0, Integer.MAX_VALUE);
    durationsMs[stage.ordinal()] += waitMs;
    if (waitMs > longestWaitMs) {
      longestWaitMs = waitMs;
      longestWaitStage = stage;
      longestWaitOrdererName = ordererName;
      longestWaitPeerName = peerName;
    }
    stage = nextStage;
    stageStartMs = nowMs;
    ordererName = "";
    peerName = "";
  }

  /** Names the orderer that the current stage waits for. */
  void setOrderer(String name) {
    if (!isFinished) {
      ordererName = name;
    }
  }

  /** Names the peer that the current stage waits for. */
  void setPeer(String name) {
    if (!isFinished) {
      peerName = name;
    }
  }

  void countEvents(Event event, int count) {
    if (!isFinished) {
      eventCounts[event.ordinal()] += count;
    }
  }

  void finish(long nowMs) {
    enterStage(stage, nowMs);
    isFinished = true;
  }

  @Override
  public int getDurationMs(Stage queriedStage) {
    return durationsMs[queriedStage.ordinal()];
  }

  @Override
  public int getCount(Event event) {
    return eventCounts[event.ordinal()];
  }

  @Override
  public Stage getLongestWaitStage() {
    return longestWaitStage;
  }

  @Override
  public List<String> getLongestWaitNodes() {
    return Stream.of(longestWaitOrdererName, longestWaitPeerName)
        .filter(name -> !name.isEmpty())
        .toList();
  }
}
