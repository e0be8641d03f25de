package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Ratis's outgoing RPC layer, without a socket. Ratis calls it on threads of its own. Only votes
 * use the blocking interface; a {@link FollowerAppender} sends the appends.
 */
final class RatisTunnel implements ServerFactory, RaftServerRpc {
  /** Creates the appender of a new leader for one follower. */
  interface AppenderFactory {
    LogAppender createAppender(
        RaftServer.Division division, LeaderState leader, FollowerInfo follower);
  }

  private final VoteCalls voteCalls;
  private final RatisDirectory directory;
  private final AppenderFactory appenderFactory;

  RatisTunnel(VoteCalls voteCalls, RatisDirectory directory, AppenderFactory appenderFactory) {
    this.voteCalls = voteCalls;
    this.directory = directory;
    this.appenderFactory = appenderFactory;
  }

  @Override
  public RpcType getRpcType() {
    return new TunnelRpcType();
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return appenderFactory.createAppender(division, leader, follower);
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    // The candidate's term and its vote for itself must be durable before any voter learns of them.
    directory.syncEntries();
    return voteCalls.requestVote(request);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    throw new IOException("Blocking appends are not tunneled; FollowerAppender sends them");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    throw new IOException("Snapshots are not tunneled; a lagging orderer fetches final blocks");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("Leadership transfer is not tunneled; it would bypass the pre-vote");
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    // Ratis only prints this address.
    return InetSocketAddress.createUnresolved("tunnel", 0);
  }

  // The orderer manages the connections, so the remaining methods have nothing to do.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

  @Override
  public void close() {}
}
