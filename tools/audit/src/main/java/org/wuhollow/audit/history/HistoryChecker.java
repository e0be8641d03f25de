package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.CheckQueue;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.model.ContractModel;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.HistoryHeader;

/**
 * Checks histories against one replay of the ledger. It keeps their summaries in temporary files,
 * until {@link #onFinish}.
 */
public final class HistoryChecker implements AuditObserver {
  private final ContractModel model = ContractModel.loadModel();
  private final SecretOpener opener;
  private final CallFindings callFindings;
  private final OperationJoin operations;
  private final ReadChecker reads;
  private final CheckQueue checks = CheckQueue.createOrdered();
  private final Consumer<String> progress;
  private final ExecutorService loaders =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(), Thread.ofPlatform().daemon().factory());

  /** The descriptions of the files whose loading has not been awaited. */
  private final Queue<Future<String>> pendingFiles = new ArrayDeque<>();

  private PaymentSums paymentSums = PaymentSums.UNKNOWN;
  private @Nullable Findings auditFindings;
  private @Nullable StateView state;
  private @Nullable CallModel callModel;

  private HistoryChecker(
      List<CallFindings.Source> sources,
      long historyBytes,
      SecretOpener opener,
      Consumer<String> progress) {
    this.progress = progress;
    this.opener = opener;
    callFindings = new CallFindings(sources, new Findings());
    operations = new OperationJoin(callFindings, historyBytes);
    reads = new ReadChecker(callFindings, model);
  }

  /**
   * Reads the histories of any load hosts and runs of the network whose genesis is in directory.
   *
   * @throws IOException if a file is damaged, or is from another network
   */
  public static HistoryChecker load(Path directory, List<Path> files, Consumer<String> progress)
      throws IOException {
    HistoryChecker checker = startLoading(directory, files, progress);
    checker.awaitLoading();
    return checker;
  }

  /**
   * Like {@link #load}, but reads only the headers before it returns, so that the audit can check
   * the initial state meanwhile. {@link #onBlockEnd} then throws an {@link UncheckedIOException}.
   */
  public static HistoryChecker startLoading(
      Path directory, List<Path> files, Consumer<String> progress) throws IOException {
    ByteString genesis = ByteString.copyFrom(Files.readAllBytes(directory.resolve("genesis.bin")));
    ByteString networkId = Digest.compute(Digest.NETWORK_ID, genesis);
    Set<Path> realPaths = new HashSet<>();
    List<CallFindings.Source> sources = new ArrayList<>();
    long historyBytes = 0;
    for (Path path : files) {
      if (realPaths.add(path.toRealPath())) {
        sources.add(readSource(path, networkId));
        historyBytes += Files.size(path);
      }
    }
    var checker =
        new HistoryChecker(sources, historyBytes, new SecretOpener(networkId, directory), progress);
    checker.submitFiles();
    return checker;
  }

  private static CallFindings.Source readSource(Path path, ByteString networkId)
      throws IOException {
    try (var file = new HistoryFile(path)) {
      HistoryHeader header = file.readHeader();
      if (!header.getNetworkId().equals(networkId)) {
        throw new IOException("history " + path + " was recorded on another network; check --dir");
      }
      return new CallFindings.Source(path, header.getContract());
    }
  }

  private void submitFiles() {
    for (int index = 0; index < callFindings.sources().size(); index++) {
      int fileIndex = index;
      pendingFiles.add(loaders.submit(() -> loadFile(fileIndex)));
    }
    loaders.shutdown();
  }

  private void awaitLoading() throws IOException {
    loaders.close();
    try {
      while (!pendingFiles.isEmpty()) {
        progress.accept(pendingFiles.remove().get());
      }
    } catch (ExecutionException e) {
      deleteFiles();
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case UncheckedIOException cause -> throw cause;
        case null, default -> throw new IllegalStateException("loading a history failed", e);
      }
    } catch (InterruptedException e) {
      deleteFiles();
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while loading the histories");
    }
  }

  private String loadFile(int fileIndex) throws IOException {
    try (var file = new HistoryFile(callFindings.sources().get(fileIndex).path())) {
      file.readHeader();
      return new HistoryLoader(file, fileIndex, operations, reads, callFindings).loadEvents();
    }
  }

  private void deleteFiles() {
    operations.close();
    reads.close();
  }

  @Override
  public void onStart(StateView state, Findings findings) {
    this.state = state;
    this.auditFindings = findings;
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    opener.addPublicKeys(configuration);
    callModel = model.createCallModel(requireStarted(state), configuration, opener, paymentSums);
  }

  @Override
  public void setPaymentSums(PaymentSums sums) {
    paymentSums = sums;
  }

  @Override
  public void onTransaction(ValidatedTransaction transaction) {
    CallModel modelInForce = requireStarted(callModel);
    checks.submitCheck(() -> operations.addTransaction(transaction, modelInForce, opener));
  }

  @Override
  public void onBlockEnd(long height) {
    try {
      awaitLoading();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    reads.checkReadsAt(height, requireStarted(callModel));
  }

  @Override
  public void awaitChecks() {
    checks.awaitChecks();
  }

  @Override
  public void onFinish(long height) {
    try {
      checks.awaitChecks();
      operations.checkOperations(height);
      reads.checkRemainingReads(height);
    } finally {
      deleteFiles();
    }
    Findings historyFindings = callFindings.findings();
    Findings findings = requireStarted(auditFindings);
    historyFindings.getFailures().forEach(f -> findings.addFailure("the client history", f));
    historyFindings.getWarnings().forEach(f -> findings.addWarning("the client history", f));
  }

  private static <T> T requireStarted(@Nullable T value) {
    if (value == null) {
      throw new IllegalStateException("onStart and onConfiguration must be called first");
    }
    return value;
  }
}
