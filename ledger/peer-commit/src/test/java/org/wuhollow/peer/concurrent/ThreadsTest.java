package org.wuhollow.peer.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  @Test
  void interruptedFileAccessIsNoFatalError() throws InterruptedException {
    assertThat(collectFatalErrors(new ClosedByInterruptException())).isEmpty();
    assertThat(collectFatalErrors(new IOException("No space left on device"))).hasSize(1);
  }

  private static List<Throwable> collectFatalErrors(IOException cause) throws InterruptedException {
    List<Throwable> errors = new CopyOnWriteArrayList<>();
    Threads.Loop loop =
        () -> {
          throw new UncheckedIOException(cause);
        };
    Thread thread = Threads.createLoop("test", loop, errors::add);
    thread.start();
    thread.join();
    return errors;
  }
}
