package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallerQuotaTest {
  private final RequestMemory memory = new RequestMemory(64 << 20);
  private final CallerQuota quota = new CallerQuota(memory);

  @Test
  void callersTogetherAreBoundedAndLeaveAnotherItsShare() {
    List<CallerQuota.CallTracer> calls = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      calls.addAll(fillQuota(new CallerQuota(memory)));
    }
    assertThat(calls).hasSizeBetween(64, (int) (64 * (1 + Math.log(30))));

    assertThat(fillQuota(quota)).hasSize(2);
    openCall().inboundWireSize(TransportLimits.SMALL_REQUEST_BYTES);

    calls.forEach(call -> call.streamClosed(Status.CANCELLED));
    assertThat(fillQuota(new CallerQuota(memory))).hasSize(32);
  }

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

  /** Returns the calls, each with 1 MiB of a request, that precede the first refusal. */
  private static List<CallerQuota.CallTracer> fillQuota(CallerQuota quota) {
    List<CallerQuota.CallTracer> calls = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 100; i++) {
                CallerQuota.CallTracer call = openCall(quota);
                call.inboundWireSize(1 << 20);
                calls.add(call);
              }
            })
        .isInstanceOf(StatusRuntimeException.class)
        .hasMessageContaining("incomplete requests");
    return calls;
  }

  private CallerQuota.CallTracer openCall() {
    return openCall(quota);
  }

  private static CallerQuota.CallTracer openCall(CallerQuota quota) {
    var tracer = new CallerQuota.CallTracer();
    assertThat(tracer.chargeCall(quota).isOk()).isTrue();
    return tracer;
  }
}
