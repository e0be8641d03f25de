package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.gateway.http.Response;

class PreviewQueueTest {
  private static final Response RESPONSE = Response.ofJson(Map.of());

  private final PreviewQueue queue = new PreviewQueue(1 << 20);

  @Test
  void refusesAResultWhileOthersHoldTheBudget() {
    var pending = new CompletableFuture<Response>();
    CompletableFuture<Response> first = queue.describeResult(createResult(20_000), pending::join);

    assertThatThrownBy(() -> queue.describeResult(createResult(20_000), () -> RESPONSE))
        .hasMessageContaining("other previews");
    assertThat(queue.describeResult(createResult(100), () -> RESPONSE).join()).isSameAs(RESPONSE);

    pending.completeExceptionally(new IllegalStateException("no peer reveals the secrets"));
    assertThatThrownBy(first::join).hasMessageContaining("no peer");
    assertThat(queue.describeResult(createResult(200_000), () -> RESPONSE).join())
        .isSameAs(RESPONSE);
  }

  private static TransactionResult createResult(int byteCount) {
    return TransactionResult.createRecord(ResultKind.EXECUTION, 1, 0, "x".repeat(byteCount));
  }
}
