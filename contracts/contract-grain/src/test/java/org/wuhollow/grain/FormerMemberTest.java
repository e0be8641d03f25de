package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FormerMemberTest extends GrainTestBase {
  @Test
  void recordsStayReadable() {
    List<String> reports =
        List.of(
            "accounts",
            "search text=T1",
            "search text=1",
            "receipt" + RECEIPT,
            "provenance" + RECEIPT,
            "holdings warehouse=elevator",
            "loans bank=bank",
            "daily_position warehouse=elevator");
    List<String> queries =
        List.of(
            "get_receipt" + RECEIPT,
            "list_sites warehouse=1",
            "get_account bank=bank owner=buyer account=main");
    Supplier<List<String>> readAnswers =
        () ->
            Stream.concat(
                    reports.stream().map(call -> runReport(buyer, call)),
                    queries.stream().map(this::query))
                .toList();
    List<String> expected = readAnswers.get();

    harness.removeOrganization(elevator);
    harness.removeOrganization(bank);

    assertThat(readAnswers.get()).isEqualTo(expected);
  }

  @Test
  void reusedNameMeansTheMemberAndTheFormerMemberAppearsByItsId() {
    harness.removeOrganization(elevator);
    harness.addOrganization("elevator", Roles.WAREHOUSE);

    assertThatThrownBy(() -> query("get_receipt" + RECEIPT)).hasMessageContaining("does not exist");
    assertFields("get_receipt warehouse=1 serial=1", "warehouse=1", "holder=seller");
  }

  @Test
  void transactionCannotNameAFormerMember() {
    harness.removeOrganization(buyer);

    assertRejected(
        seller,
        "offer_trade buyer=buyer price=1 bank=bank account=main" + RECEIPT,
        "an organization of the network");
  }
}
