package org.wuhollow.client.internal.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Applies a costly function, such as signing, on several worker threads. */
public final class ParallelMapper {
  // About 0.5 ms of signing, which amortizes the hand-off between threads.
  private static final int CHUNK_SIZE = 32;

  private ParallelMapper() {}

  /**
   * Passes the results for the indexes below {@code count}, in order, to {@code consumer} on the
   * event loop. Unless {@code usesWorkers}, that happens before this method returns.
   */
  public static <T> void mapIndexes(
      EventLoop loop,
      int count,
      boolean usesWorkers,
      IntFunction<T> function,
      Consumer<List<T>> consumer) {
    if (!usesWorkers) {
      consumer.accept(IntStream.range(0, count).mapToObj(function).toList());
      return;
    }
    List<List<T>> chunks = new ArrayList<>();
    AtomicInteger remainingCount = new AtomicInteger(Math.ceilDiv(count, CHUNK_SIZE));
    for (int start = 0; start < count; start += CHUNK_SIZE) {
      IntStream indexes = IntStream.range(start, Math.min(start + CHUNK_SIZE, count));
      List<T> chunk = new ArrayList<>(CHUNK_SIZE);
      chunks.add(chunk);
      loop.executeOnWorker(
          () -> indexes.mapToObj(function).forEach(chunk::add),
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              consumer.accept(chunks.stream().flatMap(List::stream).toList());
            }
          });
    }
  }
}
