package org.wuhollow.core.secret;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class DecimalTextTest {
  @Property(tries = 5000, seed = "1")
  void formatsUnitsWithoutRedundantZeros(
      @ForAll @LongRange(min = 0) long units,
      @ForAll @IntRange(min = 0, max = SecretHeader.MAX_SCALE) int scale) {
    assertThat(DecimalText.formatUnits(units, scale).toStringUtf8())
        .isEqualTo(BigDecimal.valueOf(units, scale).stripTrailingZeros().toPlainString());
  }
}
