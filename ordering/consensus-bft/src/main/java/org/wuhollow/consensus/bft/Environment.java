package org.wuhollow.consensus.bft;

import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.orderer.consensus.ConsensusApplication;

/** What all roles of one replica share. */
record Environment(
    Membership membership,
    BftSettings settings,
    ConsensusApplication application,
    ReplicaStore store,
    Durability durability,
    Chain chain,
    Outbox outbox) {}
