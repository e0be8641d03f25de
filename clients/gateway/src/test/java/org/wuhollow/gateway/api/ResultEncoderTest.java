package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ResultEncoderTest {
  private static final int LARGE_BYTES = ResultEncoder.MAX_INLINE_BYTES + 1;

  @Test
  void largeResultsBlockNoCallerAndAreBounded() {
    var encoder = new ResultEncoder(LARGE_BYTES);
    var slowEncoding = new CompletableFuture<String>().orTimeout(30, TimeUnit.SECONDS);
    CompletableFuture<String> pending = encoder.encodeResult(LARGE_BYTES, slowEncoding::join);

    assertThat(encoder.encodeResult(100, () -> "small")).isCompletedWithValue("small");
    assertThat(encoder.encodeResult(LARGE_BYTES, () -> "excess")).isCompletedExceptionally();

    slowEncoding.complete("large");
    assertThat(pending.join()).isEqualTo("large");
    assertThat(encoder.encodeResult(LARGE_BYTES, () -> "next").join()).isEqualTo("next");
  }
}
