package org.wuhollow.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
final class DealPlanTest {
  private static final String HEADER = "reference;function;serial;price;amount;currency\n";

  @TempDir private Path directory;

  @Test
  void groupsRowsByReferenceInTheOrderOfTheFile() throws IOException {
    DealPlan plan =
        createPlan(
            ImportKind.DEALS,
            HEADER
                + "A;Settle_Trade;7.0;1.200,50;;\nB;transfer_cash;;;5;eur\nA;transfer_cash;;;0,5;");

    assertThat(plan.errors()).isEmpty();
    assertThat(plan.deals().stream().map(PlannedDeal::reference)).containsExactly("A", "B");
    assertThat(plan.deals().getFirst().calls())
        .containsExactly(
            new PlannedDeal.Call(2, "settle_trade", Map.of("serial", "7", "price", "1200.5")),
            new PlannedDeal.Call(4, "transfer_cash", Map.of("amount", "0.5")));
    assertThat(plan.sumAmountsByCurrency())
        .isEqualTo(Map.of("EUR", new BigDecimal("5.00"), "USD", new BigDecimal("1201.00")));
  }

  @Test
  void acceptsASerialAsAnExportMarksIt() throws IOException {
    DealPlan plan = createPlan(ImportKind.DEALS, HEADER + "A;f;'943099123456;;;");

    assertThat(plan.deals().getFirst().calls().getFirst().arguments())
        .containsEntry("serial", "943099123456");
  }

  @Test
  void omitsTheWholeDealOfAnInvalidRow() throws IOException {
    DealPlan plan =
        createPlan(ImportKind.DEALS, HEADER + "A;f;1;;;\nA;f;2;1,200;;\nB;f;3;;;\nA;f;4;;;");

    assertThat(plan.deals().stream().map(PlannedDeal::reference)).containsExactly("B");
    assertThat(plan.errors().stream().map(RowError::formatMessage))
        .singleElement()
        .asString()
        .startsWith("row 3, column price: '1,200' is ambiguous");
  }

  @Test
  void refusesEveryIdentifierThatASpreadsheetHasRewritten() throws IOException {
    DealPlan plan =
        createPlan(
            ImportKind.DEALS,
            "reference;function;to_customer;grade;account\nA;f;Oct-42;;\nB;f;;#N/A;\nC;f;1-Feb;;\nD;f;OUT-2001;2-SET;dec-26\nE;f;gen-01;;");

    assertThat(plan.errors().stream().map(RowError::column))
        .containsExactly("to_customer", "grade", "to_customer");
    assertThat(plan.deals().stream().map(PlannedDeal::reference)).containsExactly("D", "E");
  }

  @Test
  void refusesMoreRowsThanATransactionHolds() throws IOException {
    String rows = HEADER + "A;f;1;;;\n".repeat(256);

    assertThat(createPlan(ImportKind.DEALS, rows).deals().getFirst().countRows()).isEqualTo(256);
    assertThat(createPlan(ImportKind.DEALS, rows + "A;f;1;;;").errors())
        .containsExactly(new RowError(258, "reference", "deal A has more than 256 rows"));
  }

  @Test
  void refusesARepeatedReferenceOfPayments() throws IOException {
    String text = "reference,bank,account,to,to_account,amount\n" + "P,b,a,t,a,1\n".repeat(2);

    assertThat(createPlan(ImportKind.PAYMENTS, text).errors())
        .containsExactly(new RowError(3, "reference", "reference P is also in row 2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"OCT-2026", "Oct-26", "mar1", "September/2026", "Dec-1-2026", "true"})
  void refusesAReferenceThatASpreadsheetConverts(String reference) throws IOException {
    DealPlan plan = createPlan(ImportKind.DEALS, HEADER + reference + ";f;1;;;");

    assertThat(plan.deals()).isEmpty();
    assertThat(plan.errors().stream().map(RowError::formatMessage))
        .singleElement()
        .asString()
        .startsWith("row 2, column reference: a spreadsheet converts '" + reference + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PAY-OCT-2026", "OCT-2026-001", "MARGIN-1", "MAY17-A", "DEC123456"})
  void acceptsAReferenceThatOnlyContainsAMonth(String reference) throws IOException {
    DealPlan plan = createPlan(ImportKind.DEALS, HEADER + reference + ";f;1;;;");

    assertThat(plan.deals().stream().map(PlannedDeal::reference)).containsExactly(reference);
  }

  private DealPlan createPlan(ImportKind kind, String text) throws IOException {
    var options = new ReadOptions(kind, UTF_8, null, Map.of(), List.of(), Map.of());
    Path file = Files.writeString(directory.resolve("rows.csv"), text);
    return DealPlan.createPlan(CsvTable.read(file, options), options);
  }
}
