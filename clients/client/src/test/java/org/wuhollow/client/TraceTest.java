package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;

class TraceTest extends SimulatedClientTest {
  private OperationTrace traceOperation() {
    List<OperationTrace> traces = new ArrayList<>();
    AttemptListener listener =
        new AttemptListener() {
          @Override
          public void onFinish(OperationTrace trace) {
            traces.add(trace);
          }
        };
    long latencyMs =
        network.run(client, createIncrement("a", "guard", "2").withListener(listener)).latencyMs();
    assertThat(traces).hasSize(1);
    assertThat(Arrays.stream(Stage.values()).mapToLong(traces.getFirst()::getDurationMs).sum())
        .isEqualTo(latencyMs);
    return traces.getFirst();
  }

  @Test
  void namesPausedEndorserAndCountsHedge() {
    network.getPeer(21).isPaused = true;
    OperationTrace trace = traceOperation();
    assertThat(trace.getLongestWaitStage()).isEqualTo(Stage.ENDORSEMENT);
    assertThat(trace.getLongestWaitNodes()).containsExactly("node21");
    assertThat(trace.getCount(Event.HEDGE)).isEqualTo(1);
  }

  @Test
  void namesPausedOwnPeerAndCountsRetry() {
    network.getPeer(11).isPaused = true;
    OperationTrace trace = traceOperation();
    assertThat(trace.getLongestWaitStage()).isEqualTo(Stage.EXECUTION);
    assertThat(trace.getLongestWaitNodes()).containsExactly("node11");
    assertThat(trace.getCount(Event.RETRY)).isEqualTo(1);
  }

  @Test
  void namesOrdererAndNotifyingPeerOfSlowCommit() {
    network.getOrderer(101).orderingDelayMs = 100;
    OperationTrace trace = traceOperation();
    assertThat(trace.getLongestWaitStage()).isEqualTo(Stage.COMMIT);
    assertThat(trace.getLongestWaitNodes()).containsExactly("node101", "node11");
  }

  @Test
  void countsResubmission() {
    network.getOrderer(101).isPaused = true;
    OperationTrace trace = traceOperation();
    assertThat(trace.getLongestWaitStage()).isEqualTo(Stage.SUBMISSION);
    assertThat(trace.getCount(Event.RESUBMISSION)).isEqualTo(1);
  }
}
