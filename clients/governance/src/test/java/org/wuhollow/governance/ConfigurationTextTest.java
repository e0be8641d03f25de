package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Limits;

final class ConfigurationTextTest {
  @Test
  void limitOfZeroShowsTheDefaultThatItSelects() {
    Configuration explicit =
        Configuration.newBuilder()
            .setLimits(
                Limits.newBuilder()
                    .setMinGracePeriodSeconds(259_200)
                    .setMinDisputePeriodSeconds(1)
                    .setMaxOrganizationBytesPerSecond(2))
            .build();

    assertThat(
            String.join(
                "\n",
                ConfigurationText.formatDifference(Configuration.getDefaultInstance(), explicit)))
        .contains("259200 (default)", "1209600 (default)", "16777216 (default)");
  }
}
