package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.grain.QueryAnswers;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.PaymentSums;

class QueryAnswersTest extends AuditTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"T2", "t-02"})
  void expectsTheWarehousesMemoForAnySpellingOfTheTicket(String ticket) {
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=9 serial=2 memo=insured ticket="
            + ticket);

    CallModel.Answer answer =
        createAnswers().prepareAnswer(ELEVATOR, "get_receipt", List.of("1", "2"));

    assertThat(answer.formatter().get().path("memo").asText()).isEqualTo("insured");
  }

  /** An escaped memo has 96 KiB, so the 22nd row exceeds 2 MiB. */
  @Test
  void acceptsAShortPageOnlyIfItEndsAtTheSizeLimit() throws IOException {
    for (int serial = 100; serial < 125; serial++) {
      network.commit(
          ELEVATOR,
          "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=9 serial=%s ticket=T%s memo=%s"
              .formatted(serial, serial, "\u0001".repeat(16 << 10)));
    }

    assertThat(listSizeLimitedPages(100))
        .singleElement()
        .satisfies(
            page -> {
              assertThat(page.path("receipts").size()).isEqualTo(22);
              assertThat(page.path("next_serial").asText()).isEqualTo("122");
            });
    assertThat(listSizeLimitedPages(103)).isEmpty();

    ObjectNode page = listSizeLimitedPages(100).getFirst();
    assertThat(auditRecordedPage(page).failures()).isEmpty();
    page.put("next_serial", "121").withArrayProperty("receipts").remove(21);
    assertThat(auditRecordedPage(page).failures())
        .singleElement()
        .asString()
        .contains("differs from the state");
  }

  /** Audits a history in which list_receipts from serial 100 returned {@code page}. */
  private AuditReport auditRecordedPage(ObjectNode page) throws IOException {
    return auditRecordedCall(
        ELEVATOR, "list_receipts", List.of("1", "100", "100"), createAnswer(page));
  }

  private QueryAnswers createAnswers() {
    return new QueryAnswers(
        network.state,
        network.genesis.getConfiguration(),
        new SecretOpener(network.secrets.networkId, cluster),
        PaymentSums.UNKNOWN);
  }

  private List<ObjectNode> listSizeLimitedPages(int fromSerial) {
    return QueryAnswers.listSizeLimitedPages(
        createAnswers()
            .prepareAnswer(
                ELEVATOR, "list_receipts", List.of("1", Integer.toString(fromSerial), "100"))
            .formatter()
            .get());
  }
}
