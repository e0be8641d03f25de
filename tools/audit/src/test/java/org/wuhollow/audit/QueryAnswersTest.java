package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.grain.QueryAnswers;

class QueryAnswersTest extends AuditTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"T2", "t-02"})
  void expectsTheWarehousesMemoForAnySpellingOfTheTicket(String ticket) {
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=9 serial=2 memo=insured ticket="
            + ticket);

    QueryAnswers.Answer answer =
        new QueryAnswers(network.state, network.genesis.getConfiguration())
            .prepareAnswer("get_receipt", List.of("1", "2"));

    assertThat(answer.formatter().get().path("memo").asText()).isEqualTo("insured");
  }
}
