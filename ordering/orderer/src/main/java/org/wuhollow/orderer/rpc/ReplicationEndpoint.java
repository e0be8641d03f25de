package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.VouchOutcome;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.ReplicateResponse;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;
import org.wuhollow.protocol.replication.VouchRequest;
import org.wuhollow.protocol.replication.VouchResponse;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.StreamWriter;

/** Receives the other orderers' messages and the operator's commands. */
public final class ReplicationEndpoint extends ReplicationServiceGrpc.ReplicationServiceImplBase {
  private static final long MAX_WAITING_BYTES = 16 << 10;

  private final InboundLinks links;
  private final int selfId;
  private final Orderer orderer;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final LoopInbox inbox;

  public ReplicationEndpoint(
      int selfId,
      Orderer orderer,
      InboundLinks links,
      Scheduler scheduler,
      Supplier<NetworkConfiguration> configurationSupplier) {
    this.selfId = selfId;
    this.links = links;
    this.orderer = orderer;
    this.configurationSupplier = configurationSupplier;
    this.inbox = new LoopInbox(scheduler, MAX_WAITING_BYTES);
  }

  @Override
  public StreamObserver<OrdererEnvelope> replicate(StreamObserver<ReplicateResponse> responses) {
    int senderId = CallerIdentity.getCurrent().nodeId();
    StreamWriter<ReplicateResponse> writer =
        StreamWriter.forServer(responses, StreamMessageSender.MAX_QUEUED_BYTES, () -> {});
    var call = (ServerCallStreamObserver<ReplicateResponse>) responses;
    call.disableAutoRequest();
    // gRPC ends the call itself after a malformed request, and a second end closes the connection.
    call.setOnCloseHandler(writer::discard);
    var stream = new ReplicationStream(call, writer);
    InboundLink link =
        configurationSupplier.get().findOrderer(senderId) == null ? null : links.getLink(senderId);
    if (link == null) {
      writer.fail(
          Status.PERMISSION_DENIED.withDescription(
              "only an orderer of the configuration may call Replicate"));
    } else {
      link.replaceStream(InboundLink.Source.REQUESTS, stream);
    }
    return new StreamObserver<>() {
      @Override
      public void onNext(OrdererEnvelope envelope) {
        Objects.requireNonNull(link).getReplyRoute().recordRequest(envelope, writer);
        link.acceptEnvelope(stream, envelope);
      }

      @Override
      public void onError(Throwable cause) {
        writer.discard();
      }

      @Override
      public void onCompleted() {
        var _ = writer.offer(ReplicateResponse.getDefaultInstance());
        writer.complete();
      }
    };
  }

  private record ReplicationStream(
      ServerCallStreamObserver<ReplicateResponse> call, StreamWriter<ReplicateResponse> writer)
      implements InboundLink.EnvelopeStream {
    @Override
    public void requestEnvelope() {
      call.request(1);
    }

    @Override
    public void cancel() {
      writer.fail(Status.ABORTED.withDescription("the caller has opened another stream"));
    }
  }

  @Override
  public void vouchForDisk(VouchRequest request, StreamObserver<VouchResponse> responses) {
    StreamWriter<VouchResponse> writer = StreamWriter.forServer(responses, 1, () -> {});
    Runnable vouch =
        () -> {
          switch (orderer.acceptVouch(request)) {
            case VouchOutcome.Accepted _ -> {
              var _ = writer.offer(VouchResponse.getDefaultInstance());
              writer.complete();
            }
            case VouchOutcome.NotAnOrderer _ ->
                writer.fail(
                    Status.FAILED_PRECONDITION.withDescription(
                        "This node is not an orderer of its configuration."));
            case VouchOutcome.BetweenEpochs _ ->
                writer.fail(
                    Status.FAILED_PRECONDITION.withDescription(
                        "This orderer is between two epochs. Repeat the command."));
            case VouchOutcome.CopiedDisk _ ->
                writer.fail(
                    Status.FAILED_PRECONDITION.withDescription(
                        "This orderer's data/ is a copy or was emptied, so it can be older than its last"
                            + " run. Start the nodes in waiting_for and waiting_for_peers. If their"
                            + " data is lost, see 'wuhollow vouch --continue-from-peers' in"
                            + " docs/reference/rejoin.md."));
            case VouchOutcome.OldDisk(List<String> holderNames) ->
                writer.fail(
                    Status.FAILED_PRECONDITION.withDescription(
                        "%s The later markers are at %s."
                            .formatted(
                                OrdererWait.Reason.OLD_DISK.getDescription(),
                                String.join(", ", holderNames))));
          }
        };
    if (CallerIdentity.getCurrent().nodeId() != selfId) {
      writer.fail(
          Status.PERMISSION_DENIED.withDescription(
              "VouchForDisk requires this orderer's own TLS credential"));
    } else if (!inbox.offer(selfId, 0, vouch)) {
      writer.fail(Status.UNAVAILABLE.withDescription("the orderer is busy; retry later"));
    }
  }
}
