package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallerQuotaTest {
  private final CallerQuota quota = new CallerQuota();

  @Test
  void incompleteRequestsAreBoundedUntilACallEnds() {
    CallerQuota.CallTracer first = openCall();
    first.inboundWireSize(TransportLimits.MAX_REQUEST_BYTES);
    openCall().inboundWireSize(TransportLimits.MAX_REQUEST_BYTES);

    assertThatThrownBy(() -> openCall().inboundWireSize(1 << 20))
        .hasMessageContaining("incomplete requests");
    openCall().inboundWireSize(TransportLimits.SMALL_REQUEST_BYTES);
    first.streamClosed(Status.CANCELLED);
    openCall().inboundWireSize(1 << 20);
  }

  @Test
  void smallFragmentsCountAsTheBuffersThatTheyRetain() {
    CallerQuota.CallTracer call = openCall();

    assertThatThrownBy(() -> IntStream.range(0, 3_000).forEach(_ -> call.inboundWireSize(1)))
        .hasMessageContaining("incomplete requests");
  }

  @Test
  void openCallsAreBoundedUntilOneEnds() {
    CallerQuota.CallTracer first = openCall();
    for (int count = 1; count < TransportLimits.MAX_CALLS_PER_ORGANIZATION; count++) {
      openCall();
    }

    var refused = new CallerQuota.CallTracer();
    assertThat(refused.chargeCall(quota).getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    refused.streamClosed(Status.RESOURCE_EXHAUSTED);
    first.streamClosed(Status.OK);
    openCall();
  }

  private CallerQuota.CallTracer openCall() {
    var tracer = new CallerQuota.CallTracer();
    assertThat(tracer.chargeCall(quota).isOk()).isTrue();
    return tracer;
  }
}
