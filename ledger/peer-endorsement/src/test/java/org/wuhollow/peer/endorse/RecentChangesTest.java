package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.wuhollow.peer.state.StateKey;

class RecentChangesTest {
  private final RecentChanges changes = new RecentChanges();

  @Test
  void forgetsAKeyFiveSecondsAfterItsLastChange() {
    long endNanos = 7 + Duration.ofSeconds(5).toNanos();
    changes.recordChange(createKey(1), 0);
    changes.recordChange(createKey(1), 7);

    assertThat(changes.containsKey(createKey(1), endNanos - 1)).isTrue();
    assertThat(changes.containsKey(createKey(1), endNanos)).isFalse();
    assertThat(changes.containsKey(createKey(2), 7)).isFalse();
  }

  @Test
  void keepsAFrequentlyChangedKeyInAFullTable() {
    for (int number = 1; number <= 100_000; number++) {
      changes.recordChange(createKey(0), 2L * number);
      changes.recordChange(createKey(number), 2L * number + 1);

      assertThat(changes.containsKey(createKey(0), 2L * number + 1)).isTrue();
      assertThat(changes.containsKey(createKey(number), 2L * number + 1)).isTrue();
    }
  }

  private static StateKey createKey(int number) {
    return new StateKey(ByteString.copyFromUtf8("key/" + number));
  }
}
