package org.wuhollow.client.internal.routing;

/** Lets a reader pass its client the heights that own peers report to it. */
public interface HeightRecorder {
  /** Any thread may call this. */
  void raiseHeight(long height);
}
