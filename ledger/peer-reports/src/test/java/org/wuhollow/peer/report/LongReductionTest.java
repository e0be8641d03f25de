package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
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
import org.wuhollow.protocol.ReportResponse;

/** A total over the current state that takes longer than one request. */
class LongReductionTest {
  private static final class CountingContract implements Contract {
    int startCount;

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
      return new Indexer() {
        @Override
        public List<String> getTermKeyPrefixes() {
          return List.of("open/");
        }

        @Override
        public void addTerms(String key, byte[] value, Consumer<String> terms) {
          terms.accept("term");
        }
      };
    }

    @Override
    public List<Report> getReports() {
      return List.of(new Report("count", List.of(), this::countEntries));
    }

    /** The first entry uses up the request's time. */
    private void countEntries(ContractContext context, ReportSource source) {
      AtomicInteger total =
          source.reduceEntries(
              "term",
              _ -> true,
              new AtomicInteger(),
              (count, _) -> {
                if (count.incrementAndGet() == 1) {
                  startCount++;
                  Uninterruptibles.sleepUninterruptibly(
                      Duration.ofNanos(PageSource.MAX_CURRENT_REDUCTION_NANOS + 1));
                }
              });
      context.setReturnValue(total.toString().getBytes(UTF_8));
    }
  }

  /** A later call continues the work too if it names the height. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void totalContinuesAtItsFirstHeightWhileBlocksArrive(boolean isNewCall, @TempDir Path directory)
      throws Exception {
    var contract = new CountingContract();
    try (TestLedger ledger = TestLedger.openInMemory(new TestChain());
        var initialValues =
            new InitialValues(directory, directory, ByteString.EMPTY, Runnable::run, () -> false);
        var runner =
            new ReportRunner(
                new IndexEnvironment(
                    ledger.get(),
                    new BlockSource(() -> 1, ledger.get()::readBlock),
                    directory,
                    8,
                    () -> BlockSummary.EMPTY,
                    Runnable::run,
                    () -> false),
                initialValues,
                List.of(contract),
                TestSecrets.NONE,
                () -> Instant.EPOCH)) {
      ledger.commit(new TestTransaction(1, 5).addWrite("open/a", 1).addWrite("open/b", 1));
      assertThatThrownBy(() -> runReport(ledger, runner, 1))
          .hasMessageContaining("building the index");
      assertThatThrownBy(() -> runReport(ledger, runner, 1))
          .hasMessageContaining("at height 1")
          .hasMessageContaining("after a timeout, repeat the call with height 1");
      ledger.commit(new TestTransaction(2, 5).addRead("open/c", 0).addWrite("open/c", 1));

      ReportResponse laterResponse = completeReport(ledger, runner, createRequest(2));
      ReportResponse response =
          isNewCall
              ? completeReport(ledger, runner, createRequest(3).setHeight(1))
              : completeReport(ledger, runner, createRequest(1));

      assertThat(laterResponse.getHeight()).as("the height of a later call").isEqualTo(2);
      assertThat(laterResponse.getValue().toStringUtf8()).isEqualTo("3");
      assertThat(response.getHeight()).isEqualTo(1);
      assertThat(response.getValue().toStringUtf8()).isEqualTo("2");
      assertThat(contract.startCount).as("the totals that began at the first entry").isEqualTo(2);
    }
  }

  private static ReportResponse completeReport(
      TestLedger ledger, ReportRunner runner, ReportRequest.Builder request) {
    for (int attempt = 0; attempt < 5; attempt++) {
      try {
        return runReport(ledger, runner, request);
      } catch (IndexNotReadyException _) {
        // The next attempt continues the work.
      }
    }
    throw new AssertionError("the report never completed");
  }

  private static ReportResponse runReport(TestLedger ledger, ReportRunner runner, long callId) {
    return runReport(ledger, runner, createRequest(callId));
  }

  private static ReportResponse runReport(
      TestLedger ledger, ReportRunner runner, ReportRequest.Builder request) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return runner.runReport(snapshot, 1, request.build());
    }
  }

  private static ReportRequest.Builder createRequest(long callId) {
    return ReportRequest.newBuilder()
        .setRowLimit(1)
        .setCallId(callId)
        .setCall(ReportCall.newBuilder().setContract("test").setReport("count"));
  }
}
