package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.wuhollow.consensus.raft.RaftMessage.VoteRequest;
import org.wuhollow.storage.FileSystem;

/** One run of a Ratis server on a replica's directory, behind the operations the replica needs. */
final class RatisServer implements AutoCloseable {
  // Each epoch has its own directory and message namespace, so one group ID serves all.
  private static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  private final RaftServer server;
  private final RaftServer.Division division;
  private final RatisRoleChanges roleChanges;
  private final ThreadGroup threadGroup;
  private final ClientId clientId = ClientId.randomId();
  private long nextCallId;

  RatisServer(
      Membership membership,
      RaftProperties properties,
      RatisTunnel tunnel,
      SignalingStateMachine stateMachine)
      throws IOException {
    List<RaftPeer> peers =
        membership.ordererIds().stream()
            .map(id -> RaftPeer.newBuilder().setId(Membership.toPeerId(id)).build())
            .toList();
    threadGroup = new ThreadGroup("ratis-" + membership.selfId());
    server =
        RaftServer.newBuilder()
            .setServerId(Membership.toPeerId(membership.selfId()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(properties)
            .setParameters(TunnelRpcType.createParameters(tunnel))
            .setStateMachine(stateMachine)
            .setThreadGroup(threadGroup)
            .build();
    try {
      server.start();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    division = server.getDivision(GROUP_ID);
    roleChanges = new RatisRoleChanges(division);
  }

  static Path getSegmentDirectory(Path storageDirectory) {
    return storageDirectory.resolve(GROUP_ID.getUuid().toString()).resolve("current");
  }

  /** Deletes the log of a stopped server, and keeps its term and vote. */
  static void deleteSegments(FileSystem fileSystem, Path storageDirectory) throws IOException {
    Path directory = getSegmentDirectory(storageDirectory);
    for (String name : fileSystem.listNames(directory)) {
      if (name.startsWith("log_")) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
    fileSystem.syncDirectory(directory);
  }

  DivisionInfo getInfo() {
    return division.getInfo();
  }

  RaftLog getLog() {
    return division.getRaftLog();
  }

  RatisRoleChanges getRoleChanges() {
    return roleChanges;
  }

  /** Ratis changes and persists the term under this lock, so the result is durable. */
  long getDurableTerm() {
    synchronized (division) {
      return division.getInfo().getCurrentTerm();
    }
  }

  /** Starts an election for the term after {@code term}, unless role or term have changed. */
  void becomeCandidateAfter(long term) throws IOException {
    synchronized (division) {
      if (getInfo().isFollower() && getInfo().getCurrentTerm() == term) {
        roleChanges.becomeCandidate();
      }
    }
  }

  boolean requestVote(int candidateId, VoteRequest request) throws IOException {
    RequestVoteRequestProto.Builder proto =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(Membership.toPeerId(candidateId).toByteString())
                    .setReplyId(division.getId().toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
            .setCandidateTerm(request.term());
    if (!request.logEnd().isEmpty()) {
      proto.setCandidateLastEntry(request.logEnd().toTermIndex().toProto());
    }
    return server.requestVote(proto.build()).getServerReply().getSuccess();
  }

  // The next two methods call the division, not the server, whose thread pools could reorder calls.

  CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
  }

  CompletableFuture<RaftClientReply> submitValue(ByteString value) throws IOException {
    return ((RaftClientAsynchronousProtocol) division)
        .submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(division.getId())
                .setGroupId(GROUP_ID)
                .setCallId(nextCallId++)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(value.toByteArray())))
                .build());
  }

  @Override
  public void close() throws IOException {
    server.close();
    // A leader's event thread otherwise ends only at its next timeout, which never comes.
    threadGroup.interrupt();
  }
}
