package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Tickets;

class TicketsTest extends GrainTestBase {
  private static final String ISSUE =
      "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=1 ticket=";

  @ParameterizedTest
  @CsvSource({
    "A7,a7",
    "a-007,A_7",
    "00123,123",
    "12.50,12.5",
    "12.0,12",
    "26-001,26.1",
    "2026.1040,2026-1040",
    "2026-1040,2026.1040",
    "2026.1040,2026.104",
    "12.0,12-0",
    "12-0,12.0",
    "T12,T12.0",
    "T12.0,T12",
    "A1.50,a1.5"
  })
  void retypedTicketIsADuplicate(String first, String second) {
    invoke(elevator, ISSUE + first + " serial=2");
    assertRejected(elevator, ISSUE + second + " serial=3", "already exists as " + first);
    assertFields("get_lot warehouse=elevator ticket=" + second, "ticket=" + first, "serial=2");
    assertThat(runReport(seller, "provenance warehouse=elevator serial=2"))
        .contains("lot/elevator/" + first);
  }

  @ParameterizedTest
  @CsvSource({"1-23,12-3", "1-23,123", "10,1", "100.0,1", "A0,A", "A1B,AB1"})
  void otherTicketIsNoDuplicate(String first, String second) {
    assertThat(Tickets.canonicalize(first)).isNotEqualTo(Tickets.canonicalize(second));
  }

  @ParameterizedTest
  @CsvSource({"26.10,26.01", "26.01,26.10", "2026-104,2026-1040", "2026-1040,2026.104", "12,12-0"})
  void similarTicketsHaveLotsOfTheirOwn(String first, String second) {
    invoke(elevator, ISSUE + first + " serial=2");
    invoke(elevator, ISSUE + second + " serial=3");
    assertFields("get_lot warehouse=elevator ticket=" + first, "ticket=" + first, "serial=2");
    assertFields("get_lot warehouse=elevator ticket=" + second, "ticket=" + second, "serial=3");
    assertRejected(elevator, ISSUE + second + " serial=4", "already exists");
  }

  @ParameterizedTest
  @CsvSource({
    "2026.1040,2026-104,2026-1040",
    "T12.0,T12-0,T12",
    "T26.100,T26-100,t26.1",
    "T26.10,T26-10,T26-10",
    ".50,5,50"
  })
  void ticketOfVersionTwoStaysUsed(String ticket, String keyName, String otherSpelling) {
    Lot lot = Lot.decode(harness.findEntry("lot/1/T1").orElseThrow().value());
    forgeRecord("lot/1/" + keyName, lot.withTicketSpelling(ticket).encode());
    assertRejected(elevator, ISSUE + ticket + " serial=2", "already exists");
    assertRejected(elevator, ISSUE + otherSpelling + " serial=2", "already exists as " + ticket);
  }

  @Test
  void issueIsRejectedExactlyIfTheSameTicketWasIssued() {
    var random = new Random(1);
    Set<String> issued = new HashSet<>();
    for (int serial = 2; serial < 3_000; serial++) {
      String ticket =
          random
              .ints(1 + random.nextInt(6), 0, 7)
              .mapToObj(index -> "a001..-".substring(index, index + 1))
              .collect(Collectors.joining());
      String command = ISSUE + ticket + " serial=" + serial;
      if (Tickets.canonicalize(ticket).isEmpty()) {
        assertRejected(elevator, command, "must have a letter or a number");
      } else if (issued.stream().anyMatch(other -> Tickets.isSameTicket(other, ticket))) {
        assertThatThrownBy(() -> invoke(elevator, command), ticket)
            .hasMessageContaining("already exists");
      } else {
        invoke(elevator, command);
        issued.add(ticket);
      }
    }
    issued.forEach(
        ticket -> assertFields("get_lot warehouse=elevator ticket=" + ticket, "ticket=" + ticket));
  }

  @Test
  void searchAgreesWithAScanOfAllTickets() {
    var random = new Random(1);
    var keys = new TreeSet<String>();
    Set<String> tickets = new HashSet<>();
    for (int index = 0; index < 3_000; index++) {
      String ticket =
          random
              .ints(1 + random.nextInt(6), 0, 10)
              .mapToObj(digit -> "aAbB012-._".substring(digit, digit + 1))
              .collect(Collectors.joining());
      var search =
          new TicketSearch(1, ticket, (start, end) -> keys.subSet(start, end).stream().findFirst());
      assertThat(search.findSpelling().isPresent())
          .as(ticket)
          .isEqualTo(tickets.stream().anyMatch(other -> Tickets.isSameTicket(other, ticket)));
      tickets.add(ticket);
      keys.add(GrainKeys.buildLotKey(1, ticket));
    }
  }

  @Test
  void searchAmongDenseTicketsNeedsFewSeeks() {
    var keys = new TreeSet<String>();
    for (String day :
        List.of("0101", "0110", "0111", "1001", "1010", "1011", "1101", "1110", "1111")) {
      for (int minute = 0; minute < 1_440; minute++) {
        keys.add(
            String.format(Locale.ROOT, "lot/1/2026%s-%02d%02d00", day, minute / 60, minute % 60));
      }
    }
    keys.remove("lot/1/20261111-143400");
    var seekCount = new AtomicInteger();
    var search =
        new TicketSearch(
            1,
            "20261111-143400",
            (startKey, _) -> {
              seekCount.incrementAndGet();
              return Optional.ofNullable(keys.ceiling(startKey));
            });

    assertThat(search.findSpelling()).isEmpty();
    assertThat(seekCount).hasValueLessThan(100);
  }
}
