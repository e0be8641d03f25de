package org.wuhollow.client.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/** Applies a costly function, such as signing, to a list on several worker threads. */
public final class ParallelMapper {
  // About 0.5 ms of signing, which amortizes the hand-off between threads.
  private static final int CHUNK_SIZE = 32;

  private ParallelMapper() {}

  /** Passes the results, in the order of {@code inputs}, to {@code consumer} on the event loop. */
  public static <I, O> void map(
      EventLoop loop, List<I> inputs, Function<I, O> function, Consumer<List<O>> consumer) {
    if (inputs.size() <= 2) {
      consumer.accept(inputs.stream().map(function).toList());
      return;
    }
    List<List<O>> chunks = new ArrayList<>();
    AtomicInteger remainingCount = new AtomicInteger(Math.ceilDiv(inputs.size(), CHUNK_SIZE));
    for (int start = 0; start < inputs.size(); start += CHUNK_SIZE) {
      List<I> chunkInputs = inputs.subList(start, Math.min(start + CHUNK_SIZE, inputs.size()));
      List<O> chunk = new ArrayList<>(chunkInputs.size());
      chunks.add(chunk);
      loop.executeOnWorker(
          () -> chunkInputs.forEach(input -> chunk.add(function.apply(input))),
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              consumer.accept(chunks.stream().flatMap(List::stream).toList());
            }
          });
    }
  }
}
