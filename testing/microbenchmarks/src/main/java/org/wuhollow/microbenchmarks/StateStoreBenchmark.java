package org.wuhollow.microbenchmarks;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.commit.Savepoint;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.LocalFileSystem;

/**
 * Drives the state store alone with the keys of the harvest-peak mix, for long enough to include
 * merges into the base, and prints the CPU time and the written bytes per transaction.
 *
 * <p>Arguments: a new directory, the number of receipts, the number of transactions, and the rate
 * in transactions per second or 0 for no limit.
 */
public final class StateStoreBenchmark {
  private static final int BLOCK_TRANSACTIONS = 2_000;
  private static final int WAREHOUSE_COUNT = 5;
  private static final int READ_COUNT = 200_000;
  private static final long FIRST_SERIAL = 10_000_000;
  private static final long FIRST_DERIVED_SERIAL = 100_000_000_000L;
  private static final ByteString END_KEY = StateKeys.createUpperBound(1);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(1);
  private final int receiptCount;
  private final byte[] receiptKey = StateKeys.create(1, "receipt/1/000000000000").toByteArray();
  private final byte[][] identityKeys =
      createKeys(1_000, i -> StateKeys.createIdentityKey(1 + i % 14, "bench" + i));
  private final byte[][] accountKeys =
      createKeys(
          10_000, i -> StateKeys.create(1, "account/" + i % 4 + "/" + i % 14 + "/USD/a" + i));
  private final OrganizationSet[] guards = new OrganizationSet[16];
  private final byte[][] goods = new byte[300][];
  private final byte[] values = new byte[256 * BLOCK_TRANSACTIONS];
  private final ProbeBatch probes = new ProbeBatch();
  private final ChangeBatch changes = new ChangeBatch();
  private int valuesEnd;
  private long probeNanos;
  private long applyNanos;
  private long maxApplyNanos;

  private StateStoreBenchmark(int receiptCount) {
    this.receiptCount = receiptCount;
    Arrays.setAll(guards, i -> OrganizationSet.of(1 + i % 14, 1 + i % 12));
    List<String> commodities = List.of("\5wheat", "\4corn", "\10soybeans");
    Arrays.setAll(
        goods,
        i -> ("\3s" + i / 3 + commodities.get(i % 3) + "\3US2\0").getBytes(StandardCharsets.UTF_8));
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    var benchmark = new StateStoreBenchmark(Integer.parseInt(arguments[1]));
    long startNanos = System.nanoTime();
    try (StateStore store =
        StateStores.createFactory(LocalFileSystem.INSTANCE, directory, 2L << 30, 4L << 30)
            .create(benchmark::writeReceipts, encodeSavepoint(0))) {
      printMetric("load_s", (System.nanoTime() - startNanos) / 1e9);
      printMetric(
          "initial_bytes_per_key", (double) sumFileBytes(directory) / benchmark.receiptCount);
      benchmark.commitBlocks(store, Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
      printMetric("final_bytes_per_key", (double) sumFileBytes(directory) / benchmark.receiptCount);
      benchmark.timeReads(store);
    } finally {
      LocalFileSystem.INSTANCE.deleteRecursively(directory);
    }
  }

  private void writeReceipts(StateStoreFactory.RowSink sink) {
    for (int warehouse = 0; warehouse < WAREHOUSE_COUNT; warehouse++) {
      for (int slot = warehouse; slot < receiptCount; slot += WAREHOUSE_COUNT) {
        valuesEnd = 0;
        appendValue(FIRST_SERIAL + slot, 0);
        sink.addRow(
            UnsafeByteOperations.unsafeWrap(setReceiptKey(FIRST_SERIAL + slot)),
            new StateEntry(
                1,
                guards[random.nextInt(guards.length)],
                UnsafeByteOperations.unsafeWrap(values, 0, valuesEnd)));
      }
    }
  }

  private void commitBlocks(StateStore store, long transactionCount, long rate) throws IOException {
    long startNanos = System.nanoTime();
    long startBytes = readWrittenBytes();
    for (byte[] key : identityKeys) {
      changes.setValue(
          changes.addKey(key, 0, key.length),
          Versions.of(1, 0),
          OrganizationSet.EMPTY,
          values,
          0,
          48);
    }
    for (long height = 1; height <= transactionCount / BLOCK_TRANSACTIONS; height++) {
      for (int i = 0; i < BLOCK_TRANSACTIONS; i++) {
        addTransaction(Versions.of(height, i));
      }
      commitBlock(store, encodeSavepoint(height));
      if (rate > 0) {
        LockSupport.parkNanos(
            startNanos
                + TimeUnit.SECONDS.toNanos(height * BLOCK_TRANSACTIONS) / rate
                - System.nanoTime());
      }
    }
    double scale = 1e3 * transactionCount;
    printMetric("transactions_per_s", transactionCount * 1e9 / (System.nanoTime() - startNanos));
    printMetric("probe_us", probeNanos / scale);
    printMetric("apply_us", applyNanos / scale);
    printMetric("flush_us", sumCpuNanos("state-flush") / scale);
    printMetric("compact_us", (sumCpuNanos("state-compact") + sumCpuNanos("state-unmap")) / scale);
    printMetric("total_us", (probeNanos + applyNanos + sumCpuNanos("state-")) / scale);
    printMetric("max_apply_ms", maxApplyNanos / 1e6);
    printMetric("written_bytes", (double) (readWrittenBytes() - startBytes) / transactionCount);
  }

  /** Of 13 transactions, 3 are settlements and one is a split. */
  private void addTransaction(long version) {
    byte[] identityKey = identityKeys[random.nextInt(identityKeys.length)];
    probes.addStateKey(identityKey, 0, identityKey.length);
    int kind = random.nextInt(13);
    int slot = random.nextInt(receiptCount);
    addReceipt(FIRST_SERIAL + slot, version, kind >= 10 ? 20 : 0);
    for (int i = 0; i < 2 && kind <= 3; i++) {
      if (kind == 3) {
        addReceipt(FIRST_DERIVED_SERIAL + (long) i * receiptCount + slot, version, 4);
      } else {
        byte[] key = accountKeys[(int) (accountKeys.length * Math.pow(random.nextDouble(), 4))];
        int index = changes.addKey(probes, probes.addStateKey(key, 0, key.length));
        changes.setInteger(index, version, OrganizationSet.EMPTY, random.nextLong());
      }
    }
  }

  private void addReceipt(long serial, long version, int extraBytes) {
    int index =
        changes.addKey(probes, probes.addStateKey(setReceiptKey(serial), 0, receiptKey.length));
    int offset = valuesEnd;
    appendValue(serial, extraBytes);
    changes.setValue(
        index, version, guards[random.nextInt(guards.length)], values, offset, valuesEnd - offset);
  }

  /** Appends goods, a quantity, a holder, random {@code extraBytes} and a ticket. */
  private void appendValue(long serial, int extraBytes) {
    byte[] prefix = goods[random.nextInt(goods.length)];
    System.arraycopy(prefix, 0, values, valuesEnd, prefix.length);
    valuesEnd += prefix.length;
    for (int i = 0; i < 2 + extraBytes; i++) {
      values[valuesEnd++] = (byte) random.nextInt();
    }
    ByteBuffer.wrap(values)
        .putLong(valuesEnd, (random.nextLong() & 0x03000f0000000000L) | 0x067400);
    valuesEnd += 7;
    for (long divisor = 36 * 36 * 36 * 36; divisor > 0; divisor /= 36) {
      values[valuesEnd++] = (byte) Character.forDigit((int) (serial / divisor % 36), 36);
    }
    values[valuesEnd++] = 0;
    values[valuesEnd++] = 0;
  }

  private void commitBlock(StateStore store, byte[] savepoint) throws IOException {
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    try (StateSnapshot snapshot = store.createSnapshot()) {
      snapshot.probe(probes, 0, probes.size());
    }
    long probedCpuNanos = THREADS.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    store.apply(changes, savepoint);
    if (probeNanos > TimeUnit.MILLISECONDS.toNanos(500)) {
      maxApplyNanos = Math.max(maxApplyNanos, System.nanoTime() - startNanos);
    }
    probeNanos += probedCpuNanos - startCpuNanos;
    applyNanos += THREADS.getCurrentThreadCpuTime() - probedCpuNanos;
    if (probes.getVersion(1) == Versions.ABSENT) {
      throw new IllegalStateException(
          "the store lacks the receipt " + probes.copyKey(1).toStringUtf8());
    }
    probes.clear();
    changes.clear();
    valuesEnd = 0;
  }

  private void timeReads(StateStore store) {
    try (StateSnapshot snapshot = store.createSnapshot()) {
      timeRead("get_us", key -> Objects.requireNonNull(snapshot.get(new StateKey(key))));
      timeRead(
          "get_absent_us", key -> snapshot.get(new StateKey(key.substring(0, key.size() - 1))));
      timeRead("scan_10_rows_us", key -> snapshot.scan(key, END_KEY, 10));
      timeRead(
          "scan_empty_us",
          key ->
              snapshot.scanMetadata(
                  key.concat(ByteString.fromHex("00")),
                  key.concat(ByteString.fromHex("01")),
                  10,
                  probes));
    }
  }

  /** The first half of the calls is a warm-up. */
  private void timeRead(String name, Consumer<ByteString> read) {
    long startNanos = 0;
    for (int i = 0; i < READ_COUNT; i++) {
      startNanos = i == READ_COUNT / 2 ? System.nanoTime() : startNanos;
      read.accept(ByteString.copyFrom(setReceiptKey(FIRST_SERIAL + random.nextInt(receiptCount))));
    }
    printMetric(name, (System.nanoTime() - startNanos) / (1e3 * READ_COUNT / 2));
  }

  private byte[] setReceiptKey(long serial) {
    receiptKey[receiptKey.length - 14] = (byte) ('1' + serial % WAREHOUSE_COUNT);
    long rest = serial;
    for (int i = 1; i <= 12; i++, rest /= 10) {
      receiptKey[receiptKey.length - i] = (byte) ('0' + rest % 10);
    }
    return receiptKey;
  }

  private static byte[][] createKeys(int count, IntFunction<ByteString> createKey) {
    return IntStream.range(0, count)
        .mapToObj(createKey)
        .map(ByteString::toByteArray)
        .toArray(byte[][]::new);
  }

  private static byte[] encodeSavepoint(long height) {
    Hash hash = Hash.fromBytes(ByteString.copyFrom(new byte[Hash.BYTES]));
    return new Savepoint(hash, height, 0, hash).encode();
  }

  private static long sumCpuNanos(String threadNamePrefix) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(threadNamePrefix))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static long sumFileBytes(Path directory) throws IOException {
    return LocalFileSystem.INSTANCE.listNames(directory).stream()
        .mapToLong(name -> directory.resolve(name).toFile().length())
        .sum();
  }

  /** Returns the bytes that this process has passed to write calls, which only Linux reports. */
  private static long readWrittenBytes() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/self/io")).get(1).substring("wchar: ".length()));
  }

  private static void printMetric(String name, double value) {
    System.out.printf(Locale.ROOT, "%s %.2f%n", name, value);
  }
}
