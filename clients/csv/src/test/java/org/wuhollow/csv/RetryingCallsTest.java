package org.wuhollow.csv;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;

final class RetryingCallsTest {
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void readWithoutAnAnswerEndsAtTheTimeout() {
    var client =
        (LedgerClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LedgerClient.class},
                (_, method, _) -> {
                  throw new AssertionError(method);
                });
    var calls = new RetryingCalls(client, Duration.ofMillis(1));

    assertThatThrownBy(() -> calls.awaitRead(CompletableFuture::new))
        .isInstanceOf(LedgerException.class)
        .hasMessageContaining("no peer answered");
  }
}
