package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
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
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.ProtoUtils;
import org.wuhollow.consensus.raft.RaftMessage.VoteRequest;

/** One run of a Ratis server on a replica's directory, behind the operations the replica needs. */
final class RatisServer implements AutoCloseable {
  // Each epoch has its own directory and message namespace, so one group ID serves all.
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));
  private static final long LIVENESS_CHECK_MS = 100;

  private final RatisDirectory directory;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RatisRoleChanges roleChanges;
  private final ThreadGroup threadGroup;
  private final ClientId clientId = ClientId.randomId();
  private long nextCallId;
  private long durableTerm = -1;

  RatisServer(
      Membership membership,
      RatisDirectory directory,
      RaftProperties properties,
      RatisTunnel tunnel,
      SignalingStateMachine stateMachine)
      throws IOException {
    this.directory = directory;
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
      directory.syncParents();
    } catch (IOException | RuntimeException e) {
      server.close();
      throw e;
    }
    division = server.getDivision(GROUP_ID);
    roleChanges = new RatisRoleChanges(division);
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

  /** Returns the current term, and first makes it durable if it has changed. */
  long getDurableTerm() {
    // Ratis changes and writes the term under this lock.
    synchronized (division) {
      long term = getInfo().getCurrentTerm();
      if (term != durableTerm) {
        persistTerm(term);
        durableTerm = term;
      }
      return term;
    }
  }

  private void persistTerm(long term) {
    try {
      // Ratis's own threads only log a failed write, and keep the term. No vote request has left
      // then.
      if (getLog().loadMetadata().getTerm() != term) {
        getLog().persistMetadata(RaftStorageMetadata.valueOf(term, null));
      }
      directory.getVoteFile().saveTerm(term);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write term " + term, e);
    }
  }

  /** Starts an election for the term after {@code term}, unless role or term have changed. */
  void becomeCandidateAfter(long term) throws IOException {
    synchronized (division) {
      if (getInfo().isFollower() && getInfo().getCurrentTerm() == term) {
        // Ratis votes for this replica on a thread of its own.
        directory.getVoteFile().saveVote(term + 1, Membership.toOrdererId(division.getId()));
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
    boolean isGranted = server.requestVote(proto.build()).getServerReply().getSuccess();
    if (isGranted) {
      directory.getVoteFile().saveVote(request.term(), candidateId);
      durableTerm = request.term();
    }
    return isGranted;
  }

  // The next two methods call the division, not the server, whose thread pools could reorder calls.

  /**
   * Returns at once, unless the request replaces entries: then only when it is durable. {@code
   * beforeTruncation} gets the index of the first replaced entry.
   */
  CompletableFuture<AppendEntriesReplyProto> appendEntries(
      AppendEntriesRequestProto request, LongConsumer beforeTruncation) throws IOException {
    Optional<LogEntryProto> conflict =
        request.getEntriesList().stream().filter(this::conflictsWithLog).findFirst();
    conflict.ifPresent(entry -> beforeTruncation.accept(entry.getIndex()));
    CompletableFuture<AppendEntriesReplyProto> result =
        ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
    conflict.ifPresent(entry -> awaitTruncation(entry.getIndex(), result));
    return result;
  }

  /** Every refusal is a reply. Ratis fails the future instead while a leader steps down. */
  CompletableFuture<RaftClientReply> submitValue(ByteString value) throws IOException {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(division.getId())
            .setGroupId(GROUP_ID)
            .setCallId(nextCallId++)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(value.toByteArray())))
            .build();
    return ((RaftClientAsynchronousProtocol) division)
        .submitClientRequestAsync(request)
        .exceptionally(
            failure ->
                RaftClientReply.newBuilder()
                    .setRequest(request)
                    .setException(new StateMachineException(division.getMemberId(), failure))
                    .build());
  }

  private boolean conflictsWithLog(LogEntryProto entry) {
    TermIndex stored = getLog().getTermIndex(entry.getIndex());
    return stored != null && stored.getTerm() != entry.getTerm();
  }

  /**
   * Until its first fsync after a truncation, Ratis takes the indexes of the removed entries for
   * durable. It reports them as its flush index, and confirms a write to them without an fsync if
   * another write is queued. So the replica neither reads nor appends meanwhile.
   */
  private void awaitTruncation(long index, CompletableFuture<?> result) {
    try {
      // Ratis ignores a failed truncation, closes itself at the next write, and never replies.
      while (!result.isDone()) {
        if (!getInfo().isAlive()) {
          throw new IOException("Ratis has stopped; its warning in the log gives the disk's error");
        }
        result.copy().completeOnTimeout(null, LIVENESS_CHECK_MS, TimeUnit.MILLISECONDS).join();
      }
      result.join();
      directory.syncEntries();
    } catch (IOException | CompletionException e) {
      throw new UncheckedIOException(
          "Cannot replace the entries from index "
              + index
              + " of the Raft log in "
              + directory.getRoot(),
          new IOException(e.getMessage(), e));
    }
  }

  /**
   * Ratis joins this thread while it holds the log's write lock, for which the thread can be
   * waiting. No public method stops it earlier.
   */
  private void stopCacheEviction() throws ReflectiveOperationException {
    ((AwaitToRun) openField(getLog(), "cacheEviction").get(getLog())).close();
  }

  /**
   * Ratis waits only 3 s for this thread, and then frees its buffer. After a slower fsync it would
   * write on, beside the next server on the same files.
   */
  private void stopLogWriter() throws ReflectiveOperationException {
    Object writer = openField(getLog(), "fileLogWorker").get(getLog());
    openField(writer, "running").setBoolean(writer, false);
    ((ExecutorService) openField(writer, "workerThreadExecutor").get(writer)).close();
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  @Override
  public void close() throws IOException {
    try {
      stopCacheEviction();
      stopLogWriter();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("This version of Ratis lacks the field " + e.getMessage(), e);
    }
    server.close();
    // A leader's event thread otherwise ends only at its next timeout, which never comes.
    threadGroup.interrupt();
  }
}
