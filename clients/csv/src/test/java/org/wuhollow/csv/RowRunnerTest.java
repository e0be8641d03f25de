package org.wuhollow.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;

class RowRunnerTest {
  @Test
  void failedLookUpLeavesItsRowUnresolved() throws InterruptedException {
    List<RowResult> results =
        RowRunner.runRows(
            List.of(new PlannedReceipt(2, Map.of(), Map.of())),
            _ -> {
              throw new LedgerException(ErrorCode.UNAVAILABLE, "no peer answered");
            },
            _ -> {});
    assertThat(results).singleElement().isInstanceOf(RowResult.Unresolved.class);
  }
}
