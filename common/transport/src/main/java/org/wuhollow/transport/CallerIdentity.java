package org.wuhollow.transport;

import io.grpc.Context;

/**
 * The authenticated remote end of a connection.
 *
 * @param organizationId the organization whose root issued the certificate
 * @param nodeId the peer or orderer of that organization that the certificate names, or 0
 */
public record CallerIdentity(int organizationId, int nodeId) {
  /** Set by {@link RpcServer}. Public so that tests can call a service without a connection. */
  public static final Context.Key<CallerIdentity> CONTEXT_KEY = Context.key("wuhollow-caller");

  /**
   * A node that the configuration has removed or given another key. It speaks for no organization.
   */
  static final CallerIdentity REMOVED_NODE = new CallerIdentity(0, 0);

  /** Returns the caller of the RPC whose handler or stream callback runs on this thread. */
  public static CallerIdentity getCurrent() {
    CallerIdentity caller = CONTEXT_KEY.get();
    if (caller == null) {
      throw new IllegalStateException("the current thread is not handling an RPC");
    }
    return caller;
  }

  public boolean isRemovedNode() {
    return equals(REMOVED_NODE);
  }

  public boolean isNode() {
    return nodeId != 0;
  }
}
