package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Outcome;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Response;

class OutcomeResponsesTest {
  @ParameterizedTest
  @CsvSource({
    "CONFLICT, 503",
    "CONTRACT_FAILED, 502",
    "OVERLOADED, 503",
    "UNAVAILABLE, 503",
    "CLOSED, 503"
  })
  void refusalSettlesNothingAndReportsTheKey(ErrorCode code, int expectedStatus) {
    Outcome outcome = new Outcome.Refused(code, "cause", 0);
    for (Response response :
        List.of(
            OutcomeResponses.describeOutcome("k", outcome),
            OutcomeResponses.describeCancellation("k", outcome))) {
      JsonNode body = Json.decode(response.body());
      assertThat(response.status()).isEqualTo(expectedStatus);
      assertThat(body.get("settled").asBoolean()).isFalse();
      assertThat(body.get("idempotency_key").asText()).isEqualTo("k");
      assertThat(body.get("detail").asText()).startsWith("not settled: repeat");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, rejected", "true, cancelled"})
  void recordedFailureIsSettled(boolean isCancellation, String expectedCode) {
    Outcome outcome = new Outcome.Rejected("reason", 7, isCancellation, 1);
    Response response = OutcomeResponses.describeOutcome("k", outcome);
    assertThat(response.status()).isEqualTo(422);
    assertThat(response.body().toStringUtf8())
        .contains("\"settled\":true", "\"code\":\"" + expectedCode);
    assertThat(
            Json.decode(OutcomeResponses.describeCancellation("k", outcome).body())
                .get("outcome")
                .asText())
        .isEqualTo(expectedCode);
  }
}
