package org.wuhollow.core.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.ConfigurationFixture;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.ValidityFlag;

class DeltaDescriptionTest {
  @Test
  void failedDeltaQuotesNoIntegerWhoseUnitIsUnknown() {
    var debit = new Change.Add(List.of(new Delta(-100_000, 0, Long.MAX_VALUE)));
    var entry = new KeyEntry(StateKeys.create(1, "balance/corn"), KeyEntry.NOT_READ, debit);
    var result =
        new TransactionResult(
            1,
            0,
            OrganizationSet.of(1),
            List.of(entry),
            List.of(),
            List.of(),
            ByteString.EMPTY,
            ResultKind.EXECUTION,
            TimeBounds.UNBOUNDED);

    assertThat(
            FlagDescriber.describe(
                ValidityFlag.DELTA_OUT_OF_BOUNDS, 0, result, ConfigurationFixture.createNetwork()))
        .isEqualTo("balance corn holds too little, and would fall below its minimum");
  }
}
