package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.wuhollow.audit.format.BadDataException;

class ReadAheadTest {
  private final AtomicInteger readCount = new AtomicInteger();

  @Test
  void returnsResultsAndExceptionsInTheSourcesOrder() throws IOException {
    ReadAhead<Integer> results =
        new ReadAhead<>(
            () -> {
              int index = readCount.getAndIncrement();
              if (index == 3) {
                throw new IOException("source");
              }
              return new ReadAhead.Task<>(
                  1,
                  () -> {
                    BadDataException.require(index != 1, "task");
                    return index;
                  });
            },
            ForkJoinPool.commonPool());

    assertThat(results.takeResult()).isZero();
    assertThatThrownBy(results::takeResult).isInstanceOf(BadDataException.class).hasMessage("task");
    assertThat(results.takeResult()).isEqualTo(2);
    assertThatThrownBy(results::takeResult).isInstanceOf(IOException.class).hasMessage("source");
    assertThat(results.takeResult()).isNull();
    assertThat(readCount).hasValue(4);
  }

  @Test
  void boundsThePendingBytes() throws IOException {
    new ReadAhead<>(
            () ->
                new ReadAhead.Task<>(
                    Math.ceilDiv(ReadAhead.MAX_PENDING_BYTES, 2), readCount::incrementAndGet),
            Runnable::run)
        .takeResult();

    assertThat(readCount).hasValue(2);
  }
}
