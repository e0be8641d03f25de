package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.GuardRule;

/** A key's guards can write any value, and an exception would end every member's event stream. */
class RecordFormatterFuzzTest {
  private static final List<String> SEGMENTS =
      List.of("1", "1", "1", "2", "2", "USD", "XXX", "corn", "", "-1", "99999999999999999999");

  private final Random random = new Random(1);
  private final GrainRecordFormatter formatter = new GrainRecordFormatter();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "account",
        "adjustment",
        "balance",
        "correction",
        "correspondent",
        "credit",
        "credit-terms",
        "arbitration",
        "dispute",
        "ruling",
        "loan",
        "loan-terms",
        "lot",
        "memo",
        "presentation",
        "receipt",
        "reversal",
        "shipment",
        "site",
        "tender"
      })
  void randomRecordIsFormattedOrSkipped(String keyType) {
    int formattedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      String key = drawKey(keyType);
      long amount = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong();
      var _ = formatter.formatDelta(key, amount, Integer::toString);
      var _ = formatter.describeBoundsViolation(key, amount, Integer::toString);
      Optional<String> json = formatter.formatValue(key, drawValue(), Integer::toString);
      json.ifPresent(text -> DeclaredFields.assertDeclared(key, text));
      formattedCount += json.isPresent() ? 1 : 0;
    }
    assertThat(formattedCount).isPositive();
  }

  private String drawKey(String keyType) {
    var key = new StringBuilder(keyType);
    if (keyType.equals("ruling") && random.nextBoolean()) {
      // No other ruling is decoded.
      key.append("/4/2/").append(GuardRule.MAJORITY_ID);
    }
    for (int count = random.nextInt(6); count > 0; count--) {
      key.append('/').append(SEGMENTS.get(random.nextInt(SEGMENTS.size())));
    }
    return key.toString();
  }

  /** Most bytes are valid counts and flags, or a currency, so that later fields are reached. */
  private byte[] drawValue() {
    byte[] currency = {3, 'U', 'S', 'D'};
    byte[] value = new byte[random.nextInt(4) == 0 ? Long.BYTES : 100];
    for (int index = 0; index < value.length; index++) {
      value[index] = (byte) random.nextInt(random.nextInt(16) == 0 ? 256 : 2);
    }
    value[0] = 1;
    if (random.nextBoolean()) {
      System.arraycopy(currency, 0, value, 1 + random.nextInt(3), currency.length);
    }
    return value;
  }
}
