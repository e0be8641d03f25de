package org.wuhollow.consensus.raft;

import org.wuhollow.orderer.consensus.ConsensusStatus;

/**
 * What the event loop knows about the replica.
 *
 * @param canPropose whether the replica leads and has delivered the decisions of all earlier terms
 * @param firstFreshPosition no entry at or after this position existed when this process started
 */
record ReplicaStatus(
    ConsensusStatus consensusStatus, boolean canPropose, LogPosition firstFreshPosition) {}
