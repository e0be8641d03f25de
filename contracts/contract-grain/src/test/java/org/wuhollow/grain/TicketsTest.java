package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Tickets;

class TicketsTest extends GrainTestBase {
  private static final String ISSUE =
      "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=1 ticket=";

  @ParameterizedTest
  @CsvSource({"A7,a7", "a-007,A_7", "00123,123", "12.50,12.5", "12.0,12", "26-001,26.1"})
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

  @Test
  void searchAgreesWithAScanOfAllTickets() {
    var random = new Random(1);
    var keys = new TreeSet<String>();
    Set<String> canonicalTickets = new HashSet<>();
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
          .isEqualTo(!canonicalTickets.add(Tickets.canonicalize(ticket)));
      keys.add(GrainKeys.buildLotKey(1, ticket));
    }
  }
}
