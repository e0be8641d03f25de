package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Simulation;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.ReadBounds;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;

class PreviewConditionTest {
  private static final ReadBounds ENOUGH = new ReadBounds(10, Long.MAX_VALUE);

  private final Operation operation =
      Operation.of(new ClientIdentity("clerk", SigningKey.generate()), "shop", "buy", Map.of());
  private long configurationNumber = 3;
  private final PreviewCondition condition =
      new PreviewCondition(
          PreviewCondition.computeDigest(
              operation, new Simulation(createResult(ENOUGH, "100"), 1, configurationNumber)),
          operation,
          AttemptListener.NONE,
          () -> configurationNumber);

  @Test
  void otherEffectsNeedTheSameReadBounds() {
    assertThat(condition.acceptsResult(createResult(ENOUGH, "101"))).isTrue();
    assertThat(condition.acceptsResult(createResult(new ReadBounds(Long.MIN_VALUE, 9), "900")))
        .isFalse();
  }

  @Test
  void otherEffectsNeedTheSameConfiguration() {
    configurationNumber++;

    assertThat(condition.acceptsResult(createResult(ENOUGH, "100"))).isTrue();
    assertThat(condition.acceptsResult(createResult(ENOUGH, "101"))).isFalse();
  }

  private static TransactionResult createResult(ReadBounds bounds, String returnValue) {
    return new TransactionResult(
        1,
        0,
        OrganizationSet.of(1),
        List.of(new KeyEntry(StateKeys.create(1, "stock"), KeyEntry.NOT_READ, null, bounds)),
        List.of(),
        List.of(),
        ByteString.copyFromUtf8(returnValue),
        ResultKind.EXECUTION,
        TimeBounds.UNBOUNDED);
  }
}
