package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.csv.DecimalSeparator;
import org.wuhollow.gateway.http.Problem;

class ImportRequestTest {
  @Test
  void columnsMapOrIgnoreHeaders() {
    String body =
        """
        {"file": "YQ==", "decimal_separator": "comma", "columns": {"No": "ticket,serial", "Driver": ""}}""";
    ImportRequest request = ImportRequest.parse(body.getBytes(UTF_8));

    assertThat(request.file()).asString(UTF_8).isEqualTo("a");
    assertThat(request.options().decimalSeparator()).isEqualTo(DecimalSeparator.COMMA);
    assertThat(request.options().columnsByHeader())
        .containsEntry("No", List.of("ticket", "serial"));
    assertThat(request.options().ignoredHeaders()).containsExactly("Driver");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          []                                  | base64 string file
          {"file": 3}                         | base64 string file
          {"file": "!!"}                      | base64
          {"file": "", "file": ""}            | Duplicate field
          {"file": "", "colums": {}}          | colums
          {"file": "", "kind": "invoices"}    | tickets, receipts
          {"file": "", "encoding": "x y"}     | windows-1252
          """)
  void malformedBodyIsRefusedWithItsCause(String body, String expectedCause) {
    assertThatThrownBy(() -> ImportRequest.parse(body.getBytes(UTF_8)))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(expectedCause);
  }
}
