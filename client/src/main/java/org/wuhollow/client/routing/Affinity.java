package org.wuhollow.client.routing;

/** When a request leaves the peer at which its route starts, if that peer is busy. */
public enum Affinity {
  /** For any peer with a shorter wait. */
  NONE,
  /** Only for a peer without a queue. Its key claims are useful, but no conflict is known. */
  PREFERRED,
  /** Only once the peer is suspended. The request needs its key claims. */
  PINNED
}
