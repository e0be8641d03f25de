package org.wuhollow.client.internal.routing;

/** How strongly a request prefers the first node of its order. */
public enum Affinity {
  /** It spills over from a node that is slow, utilized or has just returned. */
  NONE,
  /** It spills over only from a slow node. Its key claims are useful, but no conflict is known. */
  PREFERRED,
  /** It spills over only from a node that is slower than a full queue. It needs its key claims. */
  PINNED,
  /** As {@link #PINNED}. Its hedge or failover goes where the client's later debits go. */
  DEBIT
}
