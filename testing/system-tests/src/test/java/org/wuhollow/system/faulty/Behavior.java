package org.wuhollow.system.faulty;

/** One way to deviate from the protocol. */
enum Behavior {
  /** Sends conflicting proposals and votes to two halves of the correct orderers. */
  EQUIVOCATE,
  /** Sends heartbeats, but no proposal, vote, new view or acknowledgement. */
  STALL,
  /** Proposes in bursts, at intervals just under the progress timeout. */
  SLOW_LEADER,
  /** Delays every proposal by less than the leader monitor can detect. */
  DELAY_PROPOSALS,
  /** Leaves the lanes of two correct orderers out of its proposals. */
  CENSOR_LANE,
  /** Accepts the bundles of every organization that submits to it, and drops them. */
  CENSOR_ORGANIZATION,
  /** Sends its batches and proposals to a bare quorum, and serves no fetch or header signature. */
  WITHHOLD_BATCHES,
  /** Sends the victims no vote, certificate, new view or acknowledgement. */
  WITHHOLD_VOTES,
  /** Sends its COMMIT votes and commit certificates to only one correct orderer. */
  WITHHOLD_COMMITS,
  /** Delays all messages to the victims, and fetched payloads by just under the fetch timeout. */
  DELAY_MESSAGES,
  /** Reports its true head to peers, and delivers no block. */
  WITHHOLD_BLOCKS,
  /** Serves a different forgery for each request, and wrong header signatures. */
  FORGE_BLOCKS,
  /** Orders replayed, stripped, truncated and random bundles besides the true ones. */
  BAD_BUNDLES,
  /** Reports false heights, views and clocks. */
  FALSE_HEIGHTS,
  /** Sends about 100,000 useless messages and 20 MiB a second to each correct orderer. */
  FLOOD_MESSAGES,
  /** Fills its lane with replayed bundles, regardless of the peers' lag. */
  FLOOD_LANE,
  /**
   * Fills its lane with copies of ordered bundles, each with another wrong endorsement signature.
   */
  FLOOD_GARBAGE,
  /** Fills its lane with random bundles of 1 MiB that declare one transaction. */
  FLOOD_BYTES,
  /** Claims to rejoin all the time, which asks for view changes. */
  FORCE_VIEW_CHANGES
}
