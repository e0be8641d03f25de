package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.AuditObserver;
import org.wuhollow.audit.CheckQueue;
import org.wuhollow.audit.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.grain.QueryAnswers;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.HistoryHeader;

/**
 * Checks histories against one replay of the ledger. It holds a summary of every call in memory.
 */
public final class HistoryChecker implements AuditObserver {
  private final Findings historyFindings = new Findings();
  private final OperationChecker operations = new OperationChecker(historyFindings);
  private final ReadChecker reads = new ReadChecker(historyFindings);
  private final CheckQueue checks = CheckQueue.createOrdered();
  private @Nullable Findings auditFindings;
  private @Nullable StateView state;
  private @Nullable QueryAnswers answers;

  private HistoryChecker() {}

  /**
   * Reads the histories of any load hosts and runs of the network whose genesis is in directory.
   *
   * @throws IOException if a file is damaged, or is from another network
   */
  public static HistoryChecker load(Path directory, List<Path> files, Consumer<String> progress)
      throws IOException {
    ByteString genesis = ByteString.copyFrom(Files.readAllBytes(directory.resolve("genesis.bin")));
    ByteString networkId = Digest.compute(Digest.NETWORK_ID, genesis);
    var checker = new HistoryChecker();
    Set<Path> loadedFiles = new HashSet<>();
    List<Future<String>> descriptions = new ArrayList<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (Path path : files) {
        if (loadedFiles.add(path.toRealPath())) {
          descriptions.add(executor.submit(() -> checker.loadFile(path, networkId)));
        }
      }
      for (Future<String> description : descriptions) {
        progress.accept(description.get());
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException("loading a history failed", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while loading the histories");
    }
    return checker;
  }

  private String loadFile(Path path, ByteString networkId) throws IOException {
    try (var file = new HistoryFile(path)) {
      HistoryHeader header = file.readHeader();
      if (!header.getNetworkId().equals(networkId)) {
        throw new IOException("history " + path + " was recorded on another network; check --dir");
      }
      return new HistoryLoader(
              file, path.toString(), header.getContract(), operations, reads, historyFindings)
          .loadEvents();
    }
  }

  @Override
  public void onStart(StateView state, Findings findings) {
    this.state = state;
    this.auditFindings = findings;
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    answers = new QueryAnswers(requireStarted(state), configuration);
  }

  @Override
  public void onTransaction(ValidatedTransaction transaction) {
    checks.submitCheck(() -> operations.checkTransaction(transaction));
  }

  @Override
  public void onBlockEnd(long height) {
    reads.checkReadsAt(height, requireStarted(answers));
  }

  @Override
  public void onFinish(long height) {
    checks.awaitChecks();
    operations.checkReports(height);
    reads.checkRemainingReads(height);
    Findings findings = requireStarted(auditFindings);
    historyFindings.getFailures().forEach(f -> findings.addFailure(null, f.height(), f.message()));
    historyFindings.getWarnings().forEach(f -> findings.addWarning(null, f.message()));
  }

  private static <T> T requireStarted(@Nullable T value) {
    if (value == null) {
      throw new IllegalStateException("onStart and onConfiguration must be called first");
    }
    return value;
  }
}
