package org.wuhollow.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExpectedFailureTest {
  @ParameterizedTest
  @ValueSource(ints = 1)
  @ExpectedFailure("no bug: this tests the annotation")
  void failedAssertionPasses(int value) {
    assertThat(value).isZero();
  }

  @Test
  void passingTestFails() {
    assertThatThrownBy(() -> ExpectedFailureExtension.requireFailure(() -> null, "a lost row"))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("the test passed", "a lost row");
  }

  @Test
  void otherExceptionPropagates() {
    IOException failure = new IOException("the setup failed");
    assertThatThrownBy(
            () ->
                ExpectedFailureExtension.requireFailure(
                    () -> {
                      throw failure;
                    },
                    "a lost row"))
        .isSameAs(failure);
  }
}
