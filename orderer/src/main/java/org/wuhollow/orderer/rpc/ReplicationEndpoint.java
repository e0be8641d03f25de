package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.function.Supplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.Orderer;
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
  private static final long MAX_WAITING_BYTES = 16 << 20;

  /** Charged per message, so that an envelope of empty messages is not free. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private final int selfId;
  private final Orderer orderer;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final LoopInbox inbox;

  public ReplicationEndpoint(
      int selfId,
      Orderer orderer,
      Scheduler scheduler,
      Supplier<NetworkConfiguration> configurationSupplier) {
    this.selfId = selfId;
    this.orderer = orderer;
    this.configurationSupplier = configurationSupplier;
    this.inbox = new LoopInbox(scheduler, MAX_WAITING_BYTES);
  }

  @Override
  public StreamObserver<OrdererEnvelope> replicate(StreamObserver<ReplicateResponse> responses) {
    int senderId = CallerIdentity.getCurrent().nodeId();
    StreamWriter<ReplicateResponse> writer = StreamWriter.forServer(responses, 1, () -> {});
    if (configurationSupplier.get().findOrderer(senderId) == null) {
      writer.fail(
          Status.PERMISSION_DENIED.withDescription(
              "only an orderer of the configuration may call Replicate"));
    }
    return new StreamObserver<>() {
      @Override
      public void onNext(OrdererEnvelope envelope) {
        if (!writer.isClosed()) {
          // A refused envelope counts as lost, which every sender tolerates.
          var _ =
              inbox.offer(
                  senderId,
                  envelope.getSerializedSize()
                      + envelope.getMessagesCount() * MESSAGE_OVERHEAD_BYTES,
                  () ->
                      envelope
                          .getMessagesList()
                          .forEach(message -> orderer.handleMessage(senderId, message)));
        }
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

  @Override
  public void vouchForDisk(VouchRequest request, StreamObserver<VouchResponse> responses) {
    StreamWriter<VouchResponse> writer = StreamWriter.forServer(responses, 1, () -> {});
    Runnable vouch =
        () -> {
          if (orderer.vouchForDisk()) {
            var _ = writer.offer(VouchResponse.getDefaultInstance());
            writer.complete();
          } else {
            writer.fail(
                Status.FAILED_PRECONDITION.withDescription(
                    "this node is not an orderer of its configuration"));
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
