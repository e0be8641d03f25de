package org.wuhollow.orderer.consensus;

import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Keeps evidence of a plugin's state outside this machine, so that a later start can tell an intact
 * disk from an old copy and call {@link Consensus#vouchForDisk} by itself. Each state must be
 * durable. Actions can run inside the call.
 */
public interface DiskAttestor {
  /** Keeps no evidence. */
  DiskAttestor NONE = new DiskAttestor() {};

  /** Returns whether the plugin must expect {@link Consensus#onPeersChecked}. Thread-safe. */
  default boolean checksPeers() {
    return false;
  }

  /**
   * Reports what the rejoin has taught, if the plugin votes before its disk holds that. A holder
   * that has lost its marker then gets this one, which covers the votes that the disk may have
   * forgotten.
   */
  default void reportLearnedState(VoteMarker state) {}

  /**
   * Reports the state on the disk, once, before any message has changed it. Until then, a rejoining
   * plugin gets no vouch and no fetched block.
   */
  default void reportRecoveredState(VoteMarker state) {}

  /**
   * Starts to record {@code state}, and runs {@code action}, which sends a vote or promise, once
   * the marker holders have {@code requiredMarker}: the part of {@code state} that it depends on.
   */
  default void runWhenRecorded(VoteMarker state, VoteMarker requiredMarker, Runnable action) {
    action.run();
  }

  /** Returns whether so many actions wait that the plugin should drop further votes. */
  default boolean isBacklogged() {
    return false;
  }
}
