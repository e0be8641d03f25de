package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.AnnouncementResponse;
import org.wuhollow.protocol.replication.AnnouncementServiceGrpc;
import org.wuhollow.protocol.replication.UpdateAnnouncement;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.StreamWriter;

/** Receives configuration updates from any member, since it may not know the sender as a peer. */
public final class AnnouncementEndpoint
    extends AnnouncementServiceGrpc.AnnouncementServiceImplBase {
  private static final long MAX_WAITING_BYTES = 64 << 10;
  private static final int NO_ORGANIZATION_ID = 0;

  private final Orderer orderer;
  private final LoopInbox inbox;

  public AnnouncementEndpoint(Orderer orderer, Scheduler scheduler) {
    this.orderer = orderer;
    inbox = new LoopInbox(scheduler, MAX_WAITING_BYTES);
  }

  /** Takes the headers of a caller that the transport has refused. Such callers share one bound. */
  public void acceptHeaders(List<SignedHeader> headers) {
    var _ =
        inbox.offer(
            NO_ORGANIZATION_ID,
            headers.stream().mapToInt(SignedHeader::getSerializedSize).sum(),
            () -> orderer.acceptUnauthenticatedHeaders(headers));
  }

  @Override
  public void announceUpdates(
      UpdateAnnouncement request, StreamObserver<AnnouncementResponse> responses) {
    int organizationId = CallerIdentity.getCurrent().organizationId();
    StreamWriter<AnnouncementResponse> writer = StreamWriter.forServer(responses, 1, () -> {});
    Runnable task =
        () -> {
          long knownNumber = orderer.acceptAnnouncement(organizationId, request);
          var _ =
              writer.offer(
                  AnnouncementResponse.newBuilder()
                      .setKnownConfigurationNumber(knownNumber)
                      .build());
          writer.complete();
        };
    if (!inbox.offer(organizationId, request.getSerializedSize(), task)) {
      writer.fail(Status.UNAVAILABLE.withDescription("the orderer is busy; retry later"));
    }
  }
}
