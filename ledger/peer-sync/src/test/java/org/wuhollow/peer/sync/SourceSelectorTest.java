package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SourceSelectorTest {
  private static final int PARENT_ID = 2;
  private static final int STANDBY_ID = 3;
  private static final int ORDERER_ID = 1;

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
          () -> nowMs);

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
