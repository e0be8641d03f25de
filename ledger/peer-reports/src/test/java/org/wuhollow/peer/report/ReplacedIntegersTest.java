package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;

/** Under rules version 2, writes replace a preloaded stock and do not show its earlier value. */
class ReplacedIntegersTest {
  private static final String KEY = "open/stock";
  private static final long INITIAL_STOCK = 1_000;

  private static final class StockContract implements Contract, Indexer {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "test",
          1,
          "AnyOf(2)",
          List.of(),
          List.of(ContractFunction.ofTransaction("write", _ -> {})));
    }

    @Override
    public Indexer getIndexer() {
      return this;
    }

    @Override
    public List<String> getTotalKeyPrefixes() {
      return List.of("open/");
    }

    @Override
    public void addTotals(KeyEffect effect, ObjLongConsumer<String> totals) {
      byte[] value = effect.value();
      if (value != null) {
        totals.accept("adjusted", IntegerValues.decode(value) - effect.replacedInteger().orElse(0));
      }
    }

    @Override
    public List<String> getInvariantKeyPrefixes() {
      return List.of("open/");
    }

    @Override
    public void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
      sums.accept("stock", IntegerValues.decode(entry.value()));
    }

    @Override
    public List<Report> getReports() {
      return List.of(new Report("position", List.of(), StockContract::writePosition));
    }

    private static void writePosition(ContractContext context, ReportSource source) {
      List<Number> position =
          List.of(
              IntegerValues.decode(context.scan("open/", "open0", 9).getFirst().value()),
              source.getInvariant("stock"),
              source
                  .sumTotals("adjusted", 0, Long.MAX_VALUE)
                  .getOrDefault("adjusted", BigInteger.ZERO));
      context.setReturnValue(position.toString().getBytes(UTF_8));
    }
  }

  @TempDir private Path directory;
  private final Queue<Runnable> builds = new ArrayDeque<>();
  private final List<String> positionsByHeight = new ArrayList<>();
  private TestChain chain;
  private TestLedger ledger;
  private InitialValues initialValues;
  private ReportRunner runner;
  private BlockSummary summary = BlockSummary.EMPTY;
  private long firstHeight = 1;
  private long stock = INITIAL_STOCK;
  private long adjustedSum;

  @BeforeEach
  void openLedger() throws IOException {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis.getConfigurationBuilder().setRulesVersion(2);
    try (var writer = new StateFileWriter(LocalFileSystem.INSTANCE, getInitialStateFile())) {
      writer.add(
          new StateRecord(
              TestTransaction.createKey(KEY),
              Versions.INITIAL,
              OrganizationSet.EMPTY,
              ByteString.copyFrom(IntegerValues.encode(INITIAL_STOCK))));
      genesis.setInitialStateHash(writer.finish().toByteString());
    }
    chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    ledger = TestLedger.openOnDisk(chain, directory);
    recordPosition();
    openRunner();
  }

  @AfterEach
  void closeLedger() throws IOException {
    closeRunner();
    ledger.close();
  }

  @Test
  void everyHeightHasItsStockAndAdjustmentsAlsoAfterARestart() throws Exception {
    var random = new Random(1);
    commitBlock(false, 5);
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 15; index++) {
        commitBlock(random.nextInt(3) == 0, random.nextInt(500));
      }
      for (int height = positionsByHeight.size() - 1; height >= 0; height--) {
        assertThat(readPosition(height)).isEqualTo(positionsByHeight.get(height));
      }
      closeRunner();
      openRunner();
    }
  }

  @Test
  void stockIsRefusedUntilTheEarlierDeltasAreOnline() throws Exception {
    commitBlock(false, 5);
    commitBlock(false, 6);
    commitBlock(true, 7);
    firstHeight = 2;
    summary = new BlockSummary(1, 3, 0, Map.of());

    assertThatThrownBy(() -> readPosition(2))
        .isInstanceOf(HistoryUnavailableException.class)
        .hasMessageContaining("without the blocks below 2");
    firstHeight = 1;
    assertThat(readPosition(2)).isEqualTo(positionsByHeight.get(2));
    assertThat(readPosition(3)).isEqualTo(positionsByHeight.get(3));
  }

  @Test
  void totalIsRefusedWithoutTheInitialState() throws Exception {
    commitBlock(false, 5);
    commitBlock(true, 7);
    Files.delete(getInitialStateFile());

    assertThatThrownBy(() -> readPosition(2))
        .isInstanceOf(HistoryUnavailableException.class)
        .hasMessageContaining("without initial-state.bin");
  }

  private Path getInitialStateFile() {
    return directory.resolve("initial-state.bin");
  }

  /** Adds {@code amount}, and then for an adjustment writes it. */
  private void commitBlock(boolean isAdjustment, long amount) throws Exception {
    long height = chain.getHeight() + 1;
    List<TestTransaction> transactions = new ArrayList<>();
    transactions.add(new TestTransaction(0, height).addDelta(KEY, amount));
    stock += amount;
    if (isAdjustment) {
      transactions.add(
          new TestTransaction(1, height)
              .addRead(KEY, Versions.of(height, 0))
              .addWrite(KEY, amount));
      adjustedSum += amount - stock;
      stock = amount;
    }
    assertThat(ledger.commit(transactions.toArray(TestTransaction[]::new)))
        .containsOnly(ValidityFlag.VALID);
    recordPosition();
  }

  private void recordPosition() {
    positionsByHeight.add(List.of(stock, stock, adjustedSum).toString());
  }

  private void openRunner() {
    initialValues =
        new InitialValues(
            getInitialStateFile(),
            directory.resolve("initial-state-index"),
            chain.getGenesis().getGenesis().getInitialStateHash(),
            builds::add,
            () -> false);
    runner =
        new ReportRunner(
            new IndexEnvironment(
                ledger.get(),
                new BlockSource(() -> firstHeight, ledger.get()::readBlock),
                directory.resolve("report-index"),
                8,
                () -> summary,
                builds::add,
                () -> false),
            initialValues,
            List.of(new StockContract()),
            TestSecrets.NONE,
            () -> Instant.EPOCH);
  }

  private void closeRunner() {
    runner.close();
    initialValues.close();
  }

  private String readPosition(long height) {
    var request =
        ReportRequest.newBuilder()
            .setRowLimit(1)
            .setHeight(height)
            .setCall(ReportCall.newBuilder().setContract("test").setReport("position"));
    for (int attempt = 0; attempt < 100; attempt++) {
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        return runner.runReport(snapshot, 1, request.build()).getValue().toStringUtf8();
      } catch (IndexNotReadyException _) {
        while (!builds.isEmpty()) {
          builds.remove().run();
        }
      }
    }
    throw new AssertionError("the report at height " + height + " never completed");
  }
}
