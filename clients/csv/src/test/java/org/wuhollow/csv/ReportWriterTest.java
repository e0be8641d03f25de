package org.wuhollow.csv;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReportWriterTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "=1+1",
        "+1",
        "-1",
        "@SUM(A1)",
        "\t1",
        " =1",
        "＝1",
        "007",
        "1-2",
        "1E5",
        "MAR1",
        "true",
        "'a",
        "1234567890123456"
      })
  void marksTextThatASpreadsheetWouldEvaluateOrConvert(String memo) throws IOException {
    assertThat(exportMemo(memo)).isEqualTo("'" + memo);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2", "T-17", "Müller, \"north\"\nfield", "market 5"})
  void keepsOtherText(String memo) throws IOException {
    assertThat(exportMemo(memo)).isEqualTo(memo);
  }

  @Test
  void marksAFormulaAfterAnotherDelimiter() throws IOException {
    assertThat(exportMemo("\t=1")).isEqualTo("'\t'=1");
    assertThat(exportMemo("a;=1+1\n=2")).isEqualTo("a;'=1+1\n'=2");
  }

  @Test
  void marksAnUnreadableAmount() throws IOException {
    assertThat(
            writeRow("accounts", DecimalSeparator.COMMA, Collections.singletonMap("balance", null)))
        .endsWith(";confidential;;\r\n");
  }

  @Test
  void writesNegativeNumbersAsNumbers() throws IOException {
    assertThat(writeRow("daily_position", DecimalSeparator.COMMA, Map.of("redeemed", "-1200.500")))
        .startsWith("\uFEFFstart;end;")
        .contains(";-1200,500;");
  }

  @Test
  void exportsShortfallOfOfferAndNetWeightOfLot() throws IOException {
    assertThat(writeRow("offers", DecimalSeparator.POINT, Map.of("site_shortfall", "40000.000")))
        .contains(",site_shortfall,legacy_memo,")
        .endsWith(",40000.000,,,,,\r\n");
    assertThat(
            writeRow(
                "provenance",
                DecimalSeparator.POINT,
                Map.of("gross", "8.000", "tare", "3.000", "quantity", "5.000")))
        .endsWith(",8.000,3.000,5.000,,,,,\r\n");
  }

  @Test
  void marksALongSerial() throws IOException {
    assertThat(writeRow("holdings", DecimalSeparator.POINT, Map.of("serial", "943099123456")))
        .contains("'943099123456");
  }

  @Test
  void marksTimeThatStartsWithPlusSign() throws IOException {
    assertThat(
            writeRow("loans", DecimalSeparator.POINT, Map.of("maturity", "+10000-01-01T00:00:00Z")))
        .contains(",'+10000-");
  }

  private static String exportMemo(String memo) throws IOException {
    String text = writeRow("holdings", DecimalSeparator.POINT, Map.of("memo", memo));
    try (CSVParser parser = CSVParser.parse(text, CSVFormat.RFC4180.builder().setHeader().get())) {
      return parser.getRecords().getFirst().get("memo");
    }
  }

  private static String writeRow(String report, DecimalSeparator separator, Map<String, String> row)
      throws IOException {
    var text = new StringBuilder();
    new ReportWriter(report, separator, text)
        .writePage(new ObjectMapper().valueToTree(Map.of("rows", List.of(row))));
    return text.toString();
  }
}
