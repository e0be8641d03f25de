package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Reports at height 1, whose work exceeds one request and every cache. A request ends after a fixed
 * number of block reads, as it does after its time.
 */
class ReportProgressTest {
  /** Counts requests of the full number of reads, since a busy machine ends them earlier. */
  private static final int MAX_REQUEST_COUNT = 150;

  private static final String KEY_PADDING = "x".repeat(480);
  private static final Change INTEGER =
      new Change.Write(ByteString.copyFrom(IntegerValues.encode(7)), null);
  private static final Change RECORD = new Change.Write(ByteString.fromHex("07"), null);

  private static final class ListingContract implements Contract {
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
    public List<Report> getReports() {
      return List.of(
          defineReport("list", (_, source) -> source.listEntries(List.of("open/"), 1_000)),
          defineReport("all", (context, _) -> context.scan("open/", "", 999)),
          defineReport("filter", (_, source) -> source.scanEntries("open/", _ -> true, _ -> true)),
          defineReport("seek", (context, _) -> context.scan("open/", "open0", 1)),
          defineReport(
              "get",
              (context, _) ->
                  IntStream.range(0, 300)
                      .mapToObj(index -> context.get(createKey(index)))
                      .flatMap(Optional::stream)
                      .toList()));
    }

    private static Report defineReport(
        String name, BiFunction<ContractContext, ReportSource, List<StateEntry>> reader) {
      return new Report(
          name,
          List.of(),
          (context, source) ->
              context.setReturnValue(
                  reader.apply(context, source).stream()
                      .map(entry -> entry.key() + "=" + IntegerValues.decode(entry.value()))
                      .toList()
                      .toString()
                      .getBytes(UTF_8)));
    }
  }

  private final TestChain chain = new TestChain();
  private TestLedger ledger;
  private InitialValues initialValues;
  private ReportRunner runner;
  private int maxReadCount = 40;
  private int readCount;
  private int totalReadCount;
  private int keyCount;

  @BeforeEach
  void openLedger(@TempDir Path directory) throws Exception {
    ledger = TestLedger.openInMemory(chain);
    ledger.commit(new TestTransaction(0, 1).addRead("open/z", 0).addWrite("open/z", 5));
    initialValues =
        new InitialValues(directory, directory, ByteString.EMPTY, Runnable::run, () -> false);
    runner =
        new ReportRunner(
            new IndexEnvironment(
                ledger.get(),
                new BlockSource(() -> 1, this::readBlock),
                directory,
                8,
                () -> BlockSummary.EMPTY,
                Runnable::run,
                () -> false),
            initialValues,
            List.of(new ListingContract()),
            TestSecrets.NONE,
            () -> Instant.EPOCH);
  }

  @AfterEach
  void closeLedger() throws Exception {
    runner.close();
    initialValues.close();
    ledger.close();
  }

  @Test
  void pageSkipsManyLaterIntegers() throws Exception {
    commitKeys(160, INTEGER);
    ledger.commit(new TestTransaction(0, chain.getHeight() + 1).addDelta("open/z", 1));

    assertThat(repeatRequest(() -> runReport("list", 1))).isEqualTo("[open/z=5]");
    assertThat(repeatRequest(() -> computeAnswer("list", 1))).isEqualTo("[open/z=5]");
  }

  @Test
  void answerOfAProofIsOnePageHoweverLongItsScan() throws Exception {
    maxReadCount = 1_500;
    commitKey("open/!");
    commitKeys(30, RECORD);

    assertThat(repeatRequest(() -> computeAnswer("filter", 2))).isEqualTo("[open/!=7, open/z=5]");
  }

  @Test
  void seekSkipsManyLaterRecords() throws Exception {
    maxReadCount = 1_000;
    commitKeys(300, RECORD);

    assertThat(repeatRequest(() -> runReport("seek", 1))).isEqualTo("[open/z=5]");
  }

  @Test
  void scanWithoutAnEndKeyHasItsRows() throws Exception {
    maxReadCount = 1_000;
    commitKeys(1, RECORD);

    assertThat(repeatRequest(() -> runReport("all", 1))).isEqualTo("[open/z=5]");
  }

  @Test
  void pageCompletesWhileKeysAreInsertedInItsRange() throws Exception {
    chain.appendEmptyBlocks(2 * maxReadCount);
    ledger.catchUp();
    commitKeys(11, INTEGER);

    Optional<String> answer = Optional.empty();
    for (int attempt = 0; hasRequestsLeft(1) && answer.isEmpty(); attempt++) {
      commitKey(createKey(0) + attempt);
      answer = sendRequest(() -> runReport("list", 1));
    }

    assertThat(answer).contains("[open/z=5]");
  }

  @Test
  void lookupsOfIntegersWithDeltasAreNotRepeated() throws Exception {
    commitKeys(3, INTEGER);
    for (int first = 0; first < keyCount; first += 100) {
      var transaction = new TestTransaction(first, chain.getHeight() + 1);
      IntStream.range(first, first + 100)
          .forEach(index -> transaction.addDelta(createKey(index), 1));
      assertThat(ledger.commit(transaction)).containsOnly(ValidityFlag.VALID);
    }

    assertThat(repeatRequest(() -> runReport("get", 1))).isEqualTo("[]");
  }

  @Test
  void concurrentCallsDoNotEvictEachOtherForever() throws Exception {
    chain.appendEmptyBlocks(2 * maxReadCount);
    ledger.catchUp();
    commitKeys(9, INTEGER);
    List<Integer> heights = new ArrayList<>(IntStream.rangeClosed(1, 30).boxed().toList());

    while (hasRequestsLeft(30) && !heights.isEmpty()) {
      heights.removeIf(
          height -> sendRequest(() -> runReport("list", height)).equals(Optional.of("[open/z=5]")));
    }

    assertThat(heights).as("the heights without an answer").isEmpty();
  }

  private StoredBlock readBlock(long height) {
    totalReadCount++;
    if (++readCount > maxReadCount) {
      throw new IndexNotReadyException("the request has read " + maxReadCount + " blocks");
    }
    return ledger.get().readBlock(height);
  }

  private boolean hasRequestsLeft(int callCount) {
    return totalReadCount < callCount * MAX_REQUEST_COUNT * maxReadCount;
  }

  private static String createKey(int index) {
    return String.format(Locale.ROOT, "open/%06d%s", index, KEY_PADDING);
  }

  private void commitKey(String key) throws Exception {
    var transaction = new TestTransaction(0, chain.getHeight() + 1);
    assertThat(ledger.commit(transaction.addRead(key, Versions.ABSENT).addChange(key, INTEGER)))
        .containsOnly(ValidityFlag.VALID);
  }

  /** Each block creates 100 keys. */
  private void commitKeys(int blockCount, Change change) throws Exception {
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      var transaction = new TestTransaction(keyCount, chain.getHeight() + 1);
      for (int index = 0; index < 100; index++) {
        String key = createKey(keyCount++);
        transaction.addRead(key, Versions.ABSENT).addChange(key, change);
      }
      assertThat(ledger.commit(transaction)).containsOnly(ValidityFlag.VALID);
    }
  }

  private static ReportCall createCall(String report) {
    return ReportCall.newBuilder().setContract("test").setReport(report).build();
  }

  private ByteString runReport(String report, long height) {
    var request =
        ReportRequest.newBuilder().setRowLimit(1).setHeight(height).setCall(createCall(report));
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return runner.runReport(snapshot, 1, request.build()).getValue();
    }
  }

  private ByteString computeAnswer(String report, long height) {
    var context =
        HeightContext.readContext(new BlockSource(() -> 1, ledger.get()::readBlock), height);
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return runner.computeAnswer(snapshot, createCall(report), context);
    }
  }

  private Optional<String> sendRequest(Supplier<ByteString> request) {
    readCount = 0;
    try {
      return Optional.of(request.get().toStringUtf8());
    } catch (IndexNotReadyException _) {
      return Optional.empty();
    }
  }

  private String repeatRequest(Supplier<ByteString> request) {
    totalReadCount = 0;
    return Stream.generate(() -> sendRequest(request))
        .takeWhile(_ -> hasRequestsLeft(1))
        .flatMap(Optional::stream)
        .findFirst()
        .orElseThrow(() -> new AssertionError("the report never completed"));
  }
}
