package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceSelectorTest {
  private static final int PARENT_ID = 2;
  private static final int STANDBY_ID = 3;
  private static final int ORDERER_ID = 1;

  private final Map<Integer, Long> roundTripsMs = new HashMap<>();
  private long nowMs;
  private long receivedHeight;
  private final SourceSelector selector =
      new SourceSelector(
          new Sources(
              List.of(PARENT_ID, ORDERER_ID, STANDBY_ID),
              List.of(ORDERER_ID),
              Optional.of(STANDBY_ID),
              List.of(),
              1),
          () -> nowMs,
          () -> receivedHeight,
          () -> nowMs,
          nodeId -> OptionalLong.of(roundTripsMs.getOrDefault(nodeId, 0L)));

  @ParameterizedTest
  @CsvSource({"20, 1000", "1200, 5500"})
  void voluntaryReturnWaitsUntilTheLeadingNodeCanHaveConnected(long roundTripMs, long expectedMs) {
    roundTripsMs.putAll(Map.of(PARENT_ID, roundTripMs, ORDERER_ID, roundTripMs));
    selector.changeSource(SourceSelector.Reason.LAGGING, ORDERER_ID);

    nowMs = expectedMs - 1;
    assertThat(selector.isCatchingUp()).isTrue();
    nowMs = expectedMs;
    assertThat(selector.isCatchingUp()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "LAGGING, 600, 600, 2470",
    "PREFERRED, 600, 600, 2170",
    "LAGGING, 5000, 20, 440",
    "PREFERRED, 5000, 20, 70"
  })
  void newSourceGetsTheTimeToConnectThatItsReplacementWouldNeed(
      SourceSelector.Reason reason, long sourceMs, long leaderMs, long expectedLeadMs) {
    roundTripsMs.putAll(Map.of(ORDERER_ID, sourceMs, STANDBY_ID, leaderMs));
    selector.changeSource(reason, ORDERER_ID);
    selector.recordHead(STANDBY_ID, 5);

    nowMs = expectedLeadMs - 1;
    assertThat(selector.listLeadingNodes()).isEmpty();
    nowMs = expectedLeadMs;
    assertThat(selector.listLeadingNodes()).containsExactly(STANDBY_ID);
  }

  @Test
  void nodeWithALargerBacklogThanTheSourceNeedsALongerLead() {
    receivedHeight = 1;
    selector.recordHead(STANDBY_ID, 5);
    selector.recordBacklog(STANDBY_ID, 1_000);
    nowMs = 500;
    assertThat(selector.listLeadingNodes()).isEmpty();

    selector.recordBacklog(PARENT_ID, 1_000);
    assertThat(selector.listLeadingNodes()).containsExactly(STANDBY_ID);

    selector.recordBacklog(PARENT_ID, 0);
    nowMs = 570;
    assertThat(selector.listLeadingNodes()).containsExactly(STANDBY_ID);
  }
}
