package org.wuhollow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

final class FailureTextTest {
  private final IOException root = new IOException("No space left on device");

  @Test
  void namesTheRootCauseOnce() {
    assertThat(FailureText.describeFailure(new IOException("Failed to flush", new Error(root))))
        .isEqualTo("Failed to flush (No space left on device)");
    assertThat(FailureText.describeFailure(new IOException("a: No space left on device", root)))
        .isEqualTo("a: No space left on device");
  }

  @Test
  void namesTheClassOfAnError() {
    assertThat(FailureText.describeFailure(new OutOfMemoryError("Direct buffer")))
        .isEqualTo("java.lang.OutOfMemoryError: Direct buffer");
  }
}
