package org.wuhollow.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
final class ImportPlannerTest {
  private static final Warehouse WAREHOUSE =
      new Warehouse(
          "warehouse1", Map.of("ames", "lb"), List.of("trader1", "warehouse1", "bank1"), List.of());
  private static final Map<String, String> CONSTANTS =
      Map.of("site", "Ames", "owner", "TRADER1", "commodity", "Corn", "grade", "2");
  private static final ReadOptions OPTIONS =
      new ReadOptions(ImportKind.TICKETS, UTF_8, null, Map.of(), List.of(), CONSTANTS);
  private static final String HEADER = "ticket;serial;gross;tare;moisture\n";

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ticket,serial,gross,tare,moisture\nT1,1,80000,26480,18.5",
        "\uFEFF\"ticket\",serial,gross,tare,moisture\r\nT1,1,\"80,000.0\",\"26,480.0\",18.5%\r\n",
        "Scale tickets, October;;;;\n\n Ticket ;SERIAL;Gross;Tare;Moisture\n;;;;\nT1;1;80.000,0;26.480,0;18,5\n\n",
        "sep=;\n" + HEADER + "T1;1.0;80\u00a0000 lb;26'480.00;18.50 %",
        "moisture\ttare\tgross\tserial\tticket\t\n18.5\t26480\t80000\t1\tT1\t\n"
      })
  void readsFilesAsOfficesSaveThem(String text) throws IOException {
    ImportPlanner.Plan plan = createPlan(text, OPTIONS);
    assertThat(plan.errors()).isEmpty();
    assertThat(plan.receipts().getFirst().lot())
        .containsEntry("quantity", "50897.520")
        .containsEntry("serial", "1")
        .containsEntry("site", "ames")
        .containsEntry("owner", "trader1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "T2;2;80,000;26480;18 | gross: '80,000' is ambiguous",
        "T2;2;80.000;26;18.5 | gross: '80.000' is ambiguous",
        "T2;2;80,000;26480,5;18.5 | gross: '80,000' is ambiguous",
        "T2;2;80.000;26;18,5 | gross: '80.000' is ambiguous",
        "T2;2;80000;26480;0.18 | moisture: '0.18' is ambiguous",
        "T2;2;8E+04;26480;18 | gross: '8E+04' is not a number",
        "T2;2;80000;-5;18 | tare: '-5' is not a number",
        "T2;2;80000 kg;26480;18 | site ames weighs in lb",
        "T2;2;80000;;18 | tare: the cell is empty",
        "T2;2;80000;26480;18.5555 | column moisture",
        "T2;2.5;80000;26480;18 | column serial",
        "T 2;2;80000;26480;18 | column ticket",
        "T2;2;80000;90000;18 | leaves no net weight",
        "T1;2;80000;26480;18 | ticket T1 is also in row 2",
        "t-01;2;80000;26480;18 | ticket t-01 is also in row 2",
        "2-Jan;2;80000;26480;18 | how a spreadsheet rewrites",
        "2-Okt;2;80000;26480;18 | how a spreadsheet rewrites",
        "2-jan;2;80000;26480;18 | how a spreadsheet rewrites",
        "02.01.2027;2;80000;26480;18 | how a spreadsheet rewrites",
        "Oct-26;2;80000;26480;18 | how a spreadsheet rewrites",
        "1.2E+15;2;80000;26480;18 | how a spreadsheet rewrites",
        "T2;2;80000;26480; | moisture: the cell is empty",
        "T2;01;80000;26480;18 | serial 1 is also in row 2",
        "T2;2;80;000;26480; | it has 6 cells",
        "T2;2;80000;264 | it has 4 cells"
      })
  void namesTheRowAndTheCause(String row, String expected) throws IOException {
    assertThat(createPlan(HEADER + "T1;1;80000;26480;18\n\n" + row, OPTIONS).errors())
        .map(RowError::formatMessage)
        .singleElement()
        .asString()
        .startsWith("row 4")
        .contains(expected);
  }

  @Test
  void optionsResolveEncodingsHeadersAndAmbiguousNumbers() throws IOException {
    Path file = directory.resolve("tickets.csv");
    Files.writeString(
        file, "ticket;serial;Brutto;tare;Driver;memo\nT1;1;80.000;26.480;Jo;Müller", ISO_8859_1);
    assertThatThrownBy(() -> CsvTable.read(file, OPTIONS)).hasMessageContaining("--encoding");
    var options =
        new ReadOptions(
            ImportKind.TICKETS,
            ISO_8859_1,
            DecimalSeparator.COMMA,
            Map.of("brutto", List.of("gross")),
            List.of("driver"),
            CONSTANTS);
    assertThat(
            ImportPlanner.createPlan(CsvTable.read(file, options), options, WAREHOUSE)
                .receipts()
                .getFirst()
                .arguments())
        .containsEntry("gross", "80000")
        .containsEntry("memo", "Müller");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "ticket;serial;gross;tare;moistur | column 'moistur' is unknown",
        "ticket;serial;gross | column tare is missing",
        "ticket;serial;gross;tare;Tare | column tare is given twice",
        "ticket;serial;gross;tare | has no rows",
        "T1;1;80000;26480 | is a header"
      })
  void refusesAnInvalidHeader(String header, String expected) {
    assertThatThrownBy(() -> createPlan(header, OPTIONS)).hasMessageContaining(expected);
  }

  @Test
  void oneHeaderSuppliesSeveralColumns() throws IOException {
    var options =
        new ReadOptions(
            ImportKind.TICKETS,
            UTF_8,
            null,
            Map.of("No", List.of("ticket", "serial")),
            List.of(),
            CONSTANTS);
    assertThat(
            createPlan("No;gross;tare;moisture\n20101;80000;26480;0.5%", options)
                .receipts()
                .getFirst()
                .lot())
        .containsEntry("ticket", "20101")
        .containsEntry("serial", "20101")
        .containsEntry("moisture", "0.50");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "T1;1;80000;26480;18\n",
        "T1;;80000;26480;\n",
        "T1,1,80000,26480\n",
        "ticket;serial;gross;tare\nT1;1;80000;26480\n",
        "\"October\nT1;1;80000;26480;18\n\"\n"
      })
  void refusesDataAboveTheHeader(String rows) throws IOException {
    assertThat(createPlan(rows + HEADER + "T2;2;80000;26480;18", OPTIONS).errors())
        .map(RowError::formatMessage)
        .singleElement()
        .asString()
        .contains("is above the header");
  }

  @Test
  void ignoresTitlesWithSeveralCells() throws IOException {
    String titles = "Acme Grain, Inc., 100 Main St, Ames, IA\nYear;2026\n";
    assertThat(createPlan(titles + HEADER + "T2;2;80000;26480;18", OPTIONS).errors()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ticket\tserial\tgross\ttare\tmemo\nT1\t1\t80\t26\t\"\nT2\t2\t80\t26\tbin\nT3\t3\t80\t26\t\"\n",
        "ticket,serial,memo,gross,tare\rT1,1,\",80,26\rT2,2,\",90,26\r"
      })
  void refusesRowsBetweenDittoMarks(String text) throws IOException {
    assertThat(createPlan(text, OPTIONS).errors())
        .map(RowError::formatMessage)
        .singleElement()
        .asString()
        .contains("row 2", "ditto marks");
  }

  @Test
  void keepsMemoOfSeveralLines() throws IOException {
    String text = "ticket,serial,gross,tare,memo\nT1,1,80,26,\"bin 4, east\nwet\"\n";
    assertThat(createPlan(text, OPTIONS).receipts().getFirst().arguments())
        .containsEntry("memo", "bin 4, east\nwet");
  }

  @Test
  void constantProvesNoNotation() throws IOException {
    Map<String, String> constants = new HashMap<>(CONSTANTS);
    constants.put("shrink", "1.4");
    var options = new ReadOptions(ImportKind.TICKETS, UTF_8, null, Map.of(), List.of(), constants);
    assertThat(createPlan(HEADER + "T1;1;908,880 bu;0;18", options).errors())
        .map(RowError::formatMessage)
        .singleElement()
        .asString()
        .contains("'908,880' is ambiguous");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"1,080,000 | 80000", "79,500.5 | 80000", "1079,500 | 80", "79,50 |", "79.5 |"})
  void onlyTheSameUseOfTheMarkInTheColumnProvesNotation(String otherGross, String expected)
      throws IOException {
    ImportPlanner.Plan plan = createGrossPlan(otherGross, 2, "80,000", 1);
    assertThat(
            plan.receipts().stream()
                .skip(2)
                .map(receipt -> receipt.arguments().get("gross"))
                .findFirst())
        .isEqualTo(Optional.ofNullable(expected));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1112,450 | 1 | 1",
        "1.080,000 | 1 | 99",
        "1112,450 | 2 | 19",
        ",450 | 2 | 1",
        "0,000 | 5 | 1",
        "056,000 | 5 | 1"
      })
  void typingErrorsAndPaddedNumbersProveNoNotation(
      String otherGross, int otherCount, int ambiguousCount) throws IOException {
    assertThat(createGrossPlan(otherGross, otherCount, "112,450", ambiguousCount).errors())
        .map(RowError::formatMessage)
        .filteredOn(message -> message.contains("'112,450' is ambiguous"))
        .hasSize(ambiguousCount);
  }

  @Test
  void zeroPaddedNumberIsAmbiguous() throws IOException {
    assertThat(createGrossPlan("0,500", 1, "056,000", 1).errors())
        .map(RowError::formatMessage)
        .singleElement()
        .asString()
        .contains("'056,000' is ambiguous: 56000 with");
  }

  private ImportPlanner.Plan createGrossPlan(
      String firstGross, int firstCount, String secondGross, int secondCount) throws IOException {
    var text = new StringBuilder(HEADER);
    for (int index = 0; index < firstCount + secondCount; index++) {
      text.append(
          "T%s;%1$s;%2$s;0;18\n".formatted(index, index < firstCount ? firstGross : secondGross));
    }
    return createPlan(text.toString(), OPTIONS);
  }

  @Test
  void refusesAnUnclosedQuote() {
    assertThatThrownBy(
            () -> createPlan(HEADER + "\"T1;1;80000;26480;18\nT2;2;80000;26480;18", OPTIONS))
        .hasMessageContainingAll("not valid CSV", "2");
  }

  @ParameterizedTest
  @CsvSource({"TICKETS, tickets.csv, 103437.395", "RECEIPTS, receipts.csv, 280000"})
  void sumsTheSampleFiles(ImportKind kind, String name, String expectedCornNet) throws IOException {
    var options = new ReadOptions(kind, UTF_8, null, Map.of(), List.of(), Map.of());
    CsvTable table = CsvTable.read(Path.of("src/test/resources/csv", name), options);
    List<ControlTotal> totals =
        ControlTotal.computeTotals(ImportPlanner.createPlan(table, options, WAREHOUSE).receipts());
    assertThat(totals).hasSize(3);
    assertThat(totals.getFirst().net()).isEqualByComparingTo(expectedCornNet);
  }

  private ImportPlanner.Plan createPlan(String text, ReadOptions options) throws IOException {
    Path file = Files.writeString(directory.resolve("tickets.csv"), text);
    return ImportPlanner.createPlan(CsvTable.read(file, options), options, WAREHOUSE);
  }
}
