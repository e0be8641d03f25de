package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PageSizeTest extends GrainTestBase {
  private static final int RECEIPT_COUNT = 32;

  /** Each memo takes 96 KiB in JSON, so the 22nd exceeds the limit of 2 MiB. */
  private static final int MEMOS_PER_PAGE = 22;

  @BeforeEach
  void issueReceiptsWithEscapedMemos() {
    for (int serial = 100; serial < 100 + RECEIPT_COUNT; serial++) {
      invoke(
          elevator,
          "issue_receipt site=ames owner=buyer commodity=corn grade=2 gross=1 ticket=T"
              + serial
              + " serial="
              + serial
              + " memo="
              + "\u0001".repeat(GrainArguments.MAX_MEMO_BYTES));
    }
  }

  @Test
  void holdingsEndAtTheEncodedSize() {
    assertThat(countMemos(runReport(buyer, "holdings holder=buyer"))).isEqualTo(MEMOS_PER_PAGE);
    assertThat(reportSource.getPageRowCount()).isEqualTo(MEMOS_PER_PAGE);
  }

  @Test
  void provenanceEndsAtTheEncodedSize() {
    String serials =
        IntStream.range(100, 100 + RECEIPT_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    invoke(buyer, "merge_receipts warehouse=elevator new_serial=100000000000 serials=" + serials);

    assertThat(countMemos(runReport(buyer, "provenance warehouse=elevator serial=100000000000")))
        .isEqualTo(MEMOS_PER_PAGE);
  }

  @Test
  void listContinuesAtTheFirstOmittedReceipt() {
    String page = query("list_receipts warehouse=elevator from_serial=100");

    assertThat(countMemos(page)).isEqualTo(MEMOS_PER_PAGE);
    assertThat(page).endsWith("\"next_serial\":\"122\"}");
  }

  private static int countMemos(String json) {
    return json.split("\"memo\":", -1).length - 1;
  }
}
