package org.wuhollow.grain.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RecordFuzzTest {
  private static final int ITERATION_COUNT = 10_000;

  static Stream<Named<Consumer<byte[]>>> listDecoders() {
    return Stream.of(
        Named.of("Correction", Correction::decode),
        Named.of("Correspondent", Correspondent::decode),
        Named.of("Reversal", Reversal::decode),
        Named.of("SignedPresentation", SignedPresentation::decode),
        Named.of("Credit", Credit::decode),
        Named.of("CreditTerms", CreditTerms::decode),
        Named.of("Ruling", Ruling::decode),
        Named.of("Loan", Loan::decode),
        Named.of("LoanTerms", LoanTerms::decode),
        Named.of("Lot", Lot::decode),
        Named.of("Receipt", Receipt::decode),
        Named.of("Shipment", Shipment::decode),
        Named.of("Site", Site::decode));
  }

  /** Most bytes are 0 or 1, which are valid counts and flags, so that later fields are reached. */
  @ParameterizedTest
  @MethodSource("listDecoders")
  void randomValueIsDecodedOrRefused(Consumer<byte[]> decoder) {
    var random = new Random(1);
    int refusalCount = 0;
    for (int i = 0; i < ITERATION_COUNT; i++) {
      byte[] value = new byte[1 + random.nextInt(100)];
      value[0] = ValueWriter.FORMAT_VERSION;
      for (int index = 1; index < value.length; index++) {
        value[index] = (byte) random.nextInt(random.nextInt(8) == 0 ? 256 : 2);
      }
      try {
        decoder.accept(value);
      } catch (IllegalArgumentException e) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, ITERATION_COUNT - 1);
  }
}
