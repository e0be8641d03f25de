package org.wuhollow.consensus.simulation;

import java.util.List;
import java.util.SplittableRandom;
import org.wuhollow.consensus.bft.BftSettings;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.simulation.SimulatedPeers;
import org.wuhollow.testsupport.EventQueue;

/** What the machines of one run share. */
record World(
    EventQueue events,
    SplittableRandom random,
    SimulatedNetwork network,
    SimulatedPeers peers,
    Adversary adversary,
    Topology topology,
    OrdererSettings ordererSettings,
    BftSettings bftSettings,
    List<Invariant> invariants) {}
