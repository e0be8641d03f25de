package org.wuhollow.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.wuhollow.contract.RecordType.FieldType.JSON;
import static org.wuhollow.contract.RecordType.FieldType.TEXT;
import static org.wuhollow.contract.RecordType.FieldType.TIME;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.contract.spi.RecordTypeCodec;

class RecordTypeTest {
  private static final RecordType TERMS =
      RecordType.of("terms", "terms/")
          .withParty("owner", "customer")
          .withFields(TIME, "offer.expires")
          .withSum("balance", "postings")
          .withIndex("owner", "customer")
          .withView("deals", "statuses", "owner");
  private static final RecordType STATUSES =
      RecordType.of("statuses", "status/").withParty("owner", "customer");

  @Test
  void encodingKeepsEveryDeclaration() {
    byte[] encoded = RecordTypeCodec.encode(List.of(TERMS, STATUSES));

    assertThat(RecordTypeCodec.decode(encoded)).containsExactly(TERMS, STATUSES);
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatIllegalArgumentException().isThrownBy(() -> RecordTypeCodec.decode(truncated));
    }
  }

  @Test
  void substitutionsFollowTheEncodingOfThePreviousRelease() {
    var condition = new RecordType.Condition("statuses", "customer", "F1");
    List<RecordType> types =
        List.of(
            TERMS.withSubstitutions(
                List.of(
                    RecordType.Substitution.ofNull(condition, "offer.expires"),
                    RecordType.Substitution.ofConstant(condition, "customer", ""),
                    RecordType.Substitution.ofDifference(
                        condition, "balance", "balance", "balance"))),
            STATUSES);

    byte[] encoded = RecordTypeCodec.encode(types);

    assertThat(RecordTypeCodec.decode(encoded)).isEqualTo(types);
    assertThat(encoded).startsWith(RecordTypeCodec.encode(List.of(TERMS, STATUSES)));
  }

  @ParameterizedTest
  @CsvSource({
    "absent, customer, balance, balance, 'absent'",
    "statuses, owner, balance, balance, type TEXT",
    "statuses, customer, absent, balance, not declared",
    "statuses, customer, customer, balance, type DECIMAL",
    "statuses, customer, balance, customer, type DECIMAL"
  })
  void refusesASubstitutionThatNoViewCouldCompute(
      String type, String conditionPath, String path, String operandPath, String expectedMessage) {
    var substitution =
        RecordType.Substitution.ofDifference(
            new RecordType.Condition(type, conditionPath, "x"), path, operandPath);

    assertRefused(
        () ->
            RecordType.checkTypes(
                List.of(TERMS.withSubstitutions(List.of(substitution)), STATUSES)),
        expectedMessage);
  }

  @Test
  void refusesDeclarationsThatNoTableCouldHold() {
    assertRefused(() -> RecordType.of("a\"; drop table b", "a/"), "must match");
    assertRefused(() -> TERMS.withFields(TEXT, "offer_expires"), "declared twice");
    assertRefused(() -> TERMS.withFields(TEXT, "key"), "reserved");
    assertRefused(() -> TERMS.withIndex("absent"), "not declared");
    assertRefused(() -> TERMS.withFields(JSON, "items").withIndex("items"), "type JSON");
    assertRefused(() -> RecordType.checkTypes(List.of(TERMS)), "joinedType 'statuses'");
    assertRefused(
        () -> RecordType.checkTypes(List.of(TERMS, STATUSES.withFields(TEXT, "balance"))),
        "two types");
    assertRefused(
        () -> RecordType.checkTypes(List.of(TERMS, STATUSES, RecordType.of("postings", "p/"))),
        "table 'postings' is declared twice");
    assertRefused(
        () -> RecordType.checkTypes(List.of(STATUSES, RecordType.of("other", "stat"))),
        "another record type");
  }

  private static void assertRefused(Runnable declaration, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(declaration::run)
        .withMessageContaining(expectedMessage);
  }
}
