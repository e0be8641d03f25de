package org.wuhollow.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArgumentsTest {
  private static Arguments createArguments(String value) {
    return new Arguments(List.of("value", "other"), Arrays.asList(value));
  }

  @Test
  void scalesDecimalsExactly() {
    assertThat(createArguments("12.5").getDecimal("value", 2, 0, Long.MAX_VALUE)).isEqualTo(1250);
    assertThat(createArguments("-9223372036854775808").getLong("value", Long.MIN_VALUE, 0))
        .isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void rejectsNumbersThatAreMalformedRoundedOrOutOfRange() {
    for (String text :
        List.of("", "1,5", "1e3", " 1", "1.005", "-1", "92233720368547758.08", "9".repeat(41))) {
      assertThatThrownBy(() -> createArguments(text).getDecimal("value", 2, 0, Long.MAX_VALUE))
          .isInstanceOf(ContractRejection.class)
          .hasMessageContaining("argument value");
    }
  }

  @Test
  void distinguishesOmittedFromEmptyArguments() {
    assertThat(createArguments("").findText("value")).contains("");
    assertThat(createArguments(null).findText("value")).isEmpty();
    assertThatThrownBy(() -> createArguments("").getText("other"))
        .hasMessage("argument other is required");
  }

  @Test
  void boundsTextInBytes() {
    assertThatThrownBy(() -> createArguments("\u00e4\u00e4").getText("value", 3))
        .hasMessage("argument value has 4 bytes, but the limit is 3");
  }

  @Test
  void parsesTimesOnlyWithAnOffset() {
    assertThat(createArguments("1970-01-01T01:00:01+01:00").getTimeMs("value")).isEqualTo(1000);
    assertThat(createArguments("1000").getTimeMs("value")).isEqualTo(1000);
    assertThatThrownBy(() -> createArguments("2030-01-01T00:00:00").getTimeMs("value"))
        .isInstanceOf(ContractRejection.class);
  }

  @Test
  void rejectsSurplusArguments() {
    assertThatThrownBy(() -> new Arguments(List.of("value"), List.of("a", "b")))
        .isInstanceOf(ContractRejection.class);
  }
}
