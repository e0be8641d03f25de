package org.wuhollow.peer.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
  private static final int MIN_NICE_VALUE = -20;

  /** In {@code /proc/PID/stat}, counted from the field after the name. */
  private static final int NICE_FIELD_INDEX = 16;

  private record Outcome(boolean isPermitted, int niceValue, int childNiceValue) {}

  @Test
  void raisesOnlyTheCallerAndOnlyOnce() throws Exception {
    int initialValue = readNiceValue();

    Outcome outcome =
        callOnNewThread(
            () -> {
              var _ = ThreadPriorities.raiseCurrentThread();
              return new Outcome(
                  ThreadPriorities.raiseCurrentThread(),
                  readNiceValue(),
                  callOnNewThread(ThreadPrioritiesTest::readNiceValue));
            });

    int raisedValue = Math.max(MIN_NICE_VALUE, initialValue - ThreadPriorities.NICE_DECREMENT);
    assertThat(outcome.niceValue()).isEqualTo(outcome.isPermitted() ? raisedValue : initialValue);
    assertThat(outcome.childNiceValue()).isNotNegative();
    assertThat(readNiceValue()).isEqualTo(initialValue);
  }

  private static <T> T callOnNewThread(Callable<T> callable) throws Exception {
    var task = new FutureTask<>(callable);
    Thread.ofPlatform().start(task);
    return task.get();
  }

  private static int readNiceValue() throws IOException {
    String line = Files.readString(Path.of("/proc/thread-self/stat"));
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
    return Integer.parseInt(fields[NICE_FIELD_INDEX]);
  }
}
