package org.wuhollow.microbenchmarks;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.node.StateStoreKind;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.storage.LocalFileSystem;

/** Microseconds per key of both state stores, on uniformly random keys with 40-byte values. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 2)
@Measurement(iterations = 5, time = 2)
@Fork(
    value = 1,
    jvmArgsAppend = {"--enable-native-access=ALL-UNNAMED", "-XX:+UseCompactObjectHeaders"})
@SuppressWarnings("NullAway.Init") // JMH injects the parameters and calls the setup method.
public class StateStoreBenchmark {
  private static final int BATCH_KEYS = 500;
  private static final long FIRST_SERIAL = 100_000_000_000L;
  private static final ByteString END_KEY = StateKeys.createUpperBound(1);

  @Param public StateStoreKind kind;

  @Param("10000000")
  public int keyCount;

  private final SplittableRandom random = new SplittableRandom(1);
  private Path directory;
  private StateStore store;

  @Setup
  public void createStore() throws IOException {
    directory = Files.createTempDirectory("state-benchmark");
    store =
        StateStores.createFactory(
                kind, LocalFileSystem.INSTANCE, directory.resolve("state"), directory, 4L << 30)
            .create(
                sink ->
                    IntStream.range(0, keyCount)
                        .forEach(i -> sink.addRow(createKey(i), drawEntry())),
                new byte[1]);
  }

  @TearDown
  public void deleteStore() throws IOException {
    store.close();
    LocalFileSystem.INSTANCE.deleteRecursively(directory);
  }

  @Benchmark
  @OperationsPerInvocation(BATCH_KEYS)
  public void readSingly(Blackhole blackhole) {
    try (StateSnapshot snapshot = store.createSnapshot()) {
      drawKeys().forEach(key -> blackhole.consume(snapshot.get(key)));
    }
  }

  @Benchmark
  @OperationsPerInvocation(BATCH_KEYS)
  public void readBatch(Blackhole blackhole) {
    try (StateSnapshot snapshot = store.createSnapshot()) {
      blackhole.consume(snapshot.getAll(drawKeys()));
    }
  }

  @Benchmark
  @OperationsPerInvocation(BATCH_KEYS)
  public void readRange(Blackhole blackhole) {
    try (StateSnapshot snapshot = store.createSnapshot()) {
      blackhole.consume(snapshot.scan(createKey(random.nextInt(keyCount)), END_KEY, BATCH_KEYS));
    }
  }

  @Benchmark
  @OperationsPerInvocation(BATCH_KEYS)
  public void applyBatch() throws IOException {
    store.apply(
        drawKeys().stream().map(key -> new StateChange(key, drawEntry())).toList(), new byte[1]);
  }

  private List<StateKey> drawKeys() {
    return random.ints(BATCH_KEYS, 0, keyCount).mapToObj(i -> new StateKey(createKey(i))).toList();
  }

  private StateEntry drawEntry() {
    byte[] value = new byte[40];
    random.nextBytes(value);
    return new StateEntry(1, OrganizationSet.EMPTY, ByteString.copyFrom(value));
  }

  private static ByteString createKey(int number) {
    return StateKeys.create(1, "receipt/1/" + (FIRST_SERIAL + number));
  }
}
