package org.wuhollow.client.internal.submission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.client.internal.submission.OperationState.Event;

class OperationStateTest {
  @Test
  void allowsExactlyTheListedTransitions() {
    StringBuilder table = new StringBuilder();
    for (OperationState state : OperationState.values()) {
      table.append(state).append(':');
      for (Event event : Event.values()) {
        if (state.findSuccessor(event) != null) {
          table.append(' ').append(event).append('>').append(state.findSuccessor(event));
        }
      }
      table.append('\n');
    }
    assertThat(table.toString())
        .isEqualTo(
            """
            IDLE: ADMIT>BUNDLING REPORT>DONE
            BUNDLING: EXECUTE>EXECUTING REPORT>DONE
            EXECUTING: ENDORSE>ENDORSING ABANDON>IDLE REPORT>DONE
            ENDORSING: SUBMIT>ORDERING ABANDON>IDLE REPORT>DONE
            ORDERING: VERDICT>IDLE TIMEOUT>CANCELLING REPORT_UNRESOLVED>UNRESOLVED
            CANCELLING: VERDICT>TIMED_OUT REPORT_UNRESOLVED>UNRESOLVED
            TIMED_OUT: REPORT>DONE
            UNRESOLVED: VERDICT>DONE
            DONE:
            """);
  }

  /** So at most one transaction is pending, and no outcome hides it. */
  @ParameterizedTest
  @EnumSource
  void onlySubmissionStartsAndOnlyAVerdictEndsAPendingTransaction(OperationState state) {
    for (Event event : Event.values()) {
      OperationState next = state.findSuccessor(event);
      if (next != null) {
        assertThat(!state.canCommit() && next.canCommit()).isEqualTo(event == Event.SUBMIT);
        assertThat(state.canCommit() && !next.canCommit()).isEqualTo(event == Event.VERDICT);
      }
    }
  }
}
