package org.wuhollow.consensus.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Makes Ratis use a {@link RatisTunnel}. Public because Ratis instantiates it by class name. */
public final class TunnelRpcType implements RpcType {
  static Parameters createParameters(RatisTunnel tunnel) {
    Parameters parameters = new Parameters();
    parameters.put(RatisTunnel.class.getName(), tunnel, RatisTunnel.class);
    return parameters;
  }

  @Override
  public String name() {
    return TunnelRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(RatisTunnel.class.getName(), RatisTunnel.class);
  }
}
