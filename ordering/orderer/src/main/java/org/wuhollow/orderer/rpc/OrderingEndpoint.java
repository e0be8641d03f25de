package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import org.wuhollow.orderer.ConfigurationUpdateOutcome;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.admission.Admission;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.ConfigurationUpdateResponse;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.StreamWriter;

/** Receives clients' bundles and configuration updates. */
public final class OrderingEndpoint extends OrderingServiceGrpc.OrderingServiceImplBase {
  private static final long MAX_WAITING_BYTES = 4 << 20;
  private static final long MAX_RESPONSE_BYTES = 256 << 10;

  private final Orderer orderer;
  private final BundleReceiver bundleReceiver;
  private final LoopInbox inbox;

  public OrderingEndpoint(Orderer orderer, BundleReceiver bundleReceiver, Scheduler scheduler) {
    this.bundleReceiver = bundleReceiver;
    this.orderer = orderer;
    this.inbox = new LoopInbox(scheduler, MAX_WAITING_BYTES);
  }

  @Override
  public StreamObserver<SubmitRequest> submit(StreamObserver<SubmitResponse> responses) {
    return new SubmitStream(
        CallerIdentity.getCurrent().organizationId(),
        StreamWriter.forServer(responses, MAX_RESPONSE_BYTES, () -> {}));
  }

  @Override
  public void submitConfigurationUpdate(
      SignedConfigurationUpdate update, StreamObserver<ConfigurationUpdateResponse> responses) {
    int organizationId = CallerIdentity.getCurrent().organizationId();
    StreamWriter<ConfigurationUpdateResponse> writer =
        StreamWriter.forServer(responses, 1, () -> {});
    if (!inbox.offer(
        organizationId,
        update.getSerializedSize(),
        () ->
            orderer.submitConfigurationUpdate(
                organizationId, update, outcome -> respond(writer, outcome)))) {
      respond(
          writer,
          new ConfigurationUpdateOutcome.Unavailable("the orderer is overloaded; retry later"));
    }
  }

  private static void respond(
      StreamWriter<ConfigurationUpdateResponse> writer, ConfigurationUpdateOutcome outcome) {
    switch (outcome) {
      case ConfigurationUpdateOutcome.Installed(long height) -> {
        var _ = writer.offer(ConfigurationUpdateResponse.newBuilder().setHeight(height).build());
        writer.complete();
      }
      case ConfigurationUpdateOutcome.Refused(String reason) ->
          writer.fail(Status.FAILED_PRECONDITION.withDescription(reason));
      case ConfigurationUpdateOutcome.Unavailable(String reason) ->
          writer.fail(Status.UNAVAILABLE.withDescription(reason));
    }
  }

  private final class SubmitStream implements StreamObserver<SubmitRequest> {
    private final int organizationId;
    private final StreamWriter<SubmitResponse> writer;

    SubmitStream(int organizationId, StreamWriter<SubmitResponse> writer) {
      this.organizationId = organizationId;
      this.writer = writer;
    }

    @Override
    public void onNext(SubmitRequest request) {
      long requestId = request.getRequestId();
      if (!inbox.offer(
          organizationId,
          request.getBundle().size(),
          () -> sendResponse(requestId, submitBundle(request)))) {
        sendResponse(
            requestId,
            Admission.createRefusal(
                SubmitResponse.Status.OVERLOADED,
                "too many of the organization's bundles wait at this orderer"));
      }
    }

    private SubmitResponse submitBundle(SubmitRequest request) {
      long secrecyVersion = orderer.getConfiguration().getSecrecyVersion();
      if (request.hasConfigurationNumber() && request.getConfigurationNumber() < secrecyVersion) {
        return Admission.createRefusal(
            SubmitResponse.Status.INVALID,
            "the bundle predates configuration "
                + secrecyVersion
                + ", which made a parameter secret or rotated an encryption key");
      }
      return bundleReceiver.submitBundle(organizationId, request.getBundle());
    }

    private void sendResponse(long requestId, SubmitResponse response) {
      if (!writer.offer(response.toBuilder().setRequestId(requestId).build())) {
        writer.fail(
            Status.RESOURCE_EXHAUSTED.withDescription("the client does not read its responses"));
      }
    }

    @Override
    public void onError(Throwable cause) {
      writer.discard();
    }

    @Override
    public void onCompleted() {
      // Through the event loop, so that the stream ends after the pending responses.
      if (!inbox.offer(organizationId, 0, writer::complete)) {
        writer.complete();
      }
    }
  }
}
