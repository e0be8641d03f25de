package org.wuhollow.consensus.bft;

import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Defers a vote until the state that it depends on is on the disk and known to the marker holders.
 */
record Durability(long epoch, ReplicaStore store, DiskAttestor attestor) {
  VoteMarker getState() {
    return VoteMarkers.create(
        epoch, store.getView(), store.getLock().getView(), store.getLock().getSequence());
  }

  /** For a message that a replica with an older view or lock could contradict. */
  void runWhenLockRecorded(Runnable action) {
    VoteMarker state = getState();
    store.runWhenDurable(() -> attestor.runWhenRecorded(state, state, action));
  }

  /** For a message that a replica cannot contradict from a later view. */
  void runWhenViewRecorded(Runnable action) {
    VoteMarker state = getState();
    VoteMarker viewMarker = VoteMarkers.create(epoch, state.getView(), 0, 0);
    store.runWhenDurable(() -> attestor.runWhenRecorded(state, viewMarker, action));
  }
}
