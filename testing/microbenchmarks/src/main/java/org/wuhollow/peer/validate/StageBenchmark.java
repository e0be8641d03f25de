package org.wuhollow.peer.validate;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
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
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogReader;
import org.wuhollow.storage.StateFileReader;

/**
 * Microseconds per transaction of each validation stage, on the first blocks of a stored ledger. It
 * shares the package of the stages, which are not public.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 2)
@Measurement(iterations = 5, time = 2)
@Fork(
    value = 1,
    jvmArgsAppend = {"--enable-native-access=ALL-UNNAMED", "-XX:+UseCompactObjectHeaders"})
@SuppressWarnings("NullAway.Init") // JMH injects the parameters and calls the setup method.
public class StageBenchmark {
  private static final int TRANSACTION_COUNT = 100_000;

  private record Input(VerifiedBlock block, Slice slice) {}

  /** The node directory of a peer that has stored at least 100,000 transactions. */
  @Param("")
  public String peerDirectory;

  private final List<Input> inputs = new ArrayList<>();
  private NetworkConfiguration genesis;
  private Path scratchDirectory;
  private StateStore store;
  private StateSnapshot snapshot;

  @Setup
  public void loadLedger() throws IOException, InvalidBlockException {
    var peer = new NodeDirectory(Path.of(peerDirectory));
    genesis = peer.loadGenesisConfiguration();
    scratchDirectory = Files.createTempDirectory("stage-benchmark");
    store =
        new SortedRunStateStoreFactory(
                LocalFileSystem.INSTANCE,
                scratchDirectory.resolve("state"),
                1L << 30,
                Long.MAX_VALUE,
                _ -> 0)
            .create(sink -> readInitialState(peer, sink), new byte[0]);
    snapshot = store.createSnapshot();
    readBlocks(peer.getDataDirectory().resolve("blocks"));
  }

  @TearDown
  public void deleteStore() throws IOException {
    snapshot.close();
    store.close();
    LocalFileSystem.INSTANCE.deleteRecursively(scratchDirectory);
  }

  @Benchmark
  @OperationsPerInvocation(TRANSACTION_COUNT)
  public void verifyBlocks(Blackhole blackhole) throws InvalidBlockException {
    var verifier = new ChainVerifier(0, genesis.getNetworkId(), genesis);
    for (Input input : inputs) {
      blackhole.consume(verifier.verifyNextBlock(input.block().block()));
    }
  }

  @Benchmark
  @OperationsPerInvocation(TRANSACTION_COUNT)
  public void runStage1(Blackhole blackhole) {
    var verifier = new EndorsementVerifier();
    inputs.forEach(input -> blackhole.consume(validateBundles(input.block(), verifier)));
  }

  @Benchmark
  @OperationsPerInvocation(TRANSACTION_COUNT)
  public void prefetchEntries() {
    inputs.forEach(input -> input.slice().prefetchKeys(snapshot));
  }

  /**
   * Includes the prefetch, whose results stage 2 overwrites. Nothing is committed, so the overlay
   * grows larger than it does in a peer.
   */
  @Benchmark
  @OperationsPerInvocation(TRANSACTION_COUNT)
  public void runPrefetchAndStage2(Blackhole blackhole) throws IOException {

    try (var index =
        new DuplicateIndex(
            LocalFileSystem.INSTANCE,
            scratchDirectory.resolve("index"),
            Integer.MAX_VALUE,
            _ -> {})) {
      var validator = new BlockValidator(genesis.getNetworkId(), index);
      for (Input input : inputs) {
        input.slice().prefetchKeys(snapshot);
        blackhole.consume(
            validator.validateBlock(input.block(), List.of(input.slice()), snapshot, 0));
      }
    }
  }

  /** The last block can exceed the count, which overstates the times by up to 2%. */
  private void readBlocks(Path blockDirectory) throws IOException, InvalidBlockException {
    var verifier = new ChainVerifier(0, genesis.getNetworkId(), genesis);
    try (var reader = new LogReader(LocalFileSystem.INSTANCE, blockDirectory, 1)) {
      for (int count = 0; count < TRANSACTION_COUNT; count += inputs.getLast().slice().size()) {
        byte[] record = reader.readNext();
        if (record == null) {
          throw new IOException(
              String.format(
                  Locale.ROOT,
                  "%s holds %d transactions, expected at least %d",
                  blockDirectory,
                  count,
                  TRANSACTION_COUNT));
        }
        VerifiedBlock block = verifier.verifyNextBlock(StoredBlock.parseFrom(record).getBlock());
        inputs.add(new Input(block, validateBundles(block, new EndorsementVerifier())));
      }
    }
  }

  private static Slice validateBundles(VerifiedBlock block, EndorsementVerifier verifier) {
    var validator = new StatelessValidator(block, 0, 0, verifier);
    var slice = new Slice();
    block.bundles().forEach(bundle -> validator.validateBundle(bundle, slice));
    return slice;
  }

  private static void readInitialState(NodeDirectory peer, StateStoreFactory.RowSink sink)
      throws IOException {
    try (var reader = StateFileReader.open(LocalFileSystem.INSTANCE, peer.getInitialStateFile())) {
      reader.readRecords(
          row ->
              sink.addRow(
                  row.key(), new StateEntry(row.version(), row.storedGuards(), row.value())));
    }
  }
}
