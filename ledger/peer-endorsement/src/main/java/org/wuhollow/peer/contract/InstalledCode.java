package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.host.ChildCall;
import org.wuhollow.contract.host.ContractInspector;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Runs the reports, the indexer and the formatter of one installed JAR. They use no process of its
 * transactions, and none of the three waits for another. Thread-safe.
 *
 * <p>Each method throws {@link ContractUnavailableException} if no process is available, and {@link
 * ContractFailedException} if the JAR's code fails.
 */
public final class InstalledCode {
  /** One more process is available, for attestations. */
  public static final int MAX_CONCURRENT_REPORTS = 2;

  private static final Watchdog.Limits LIMITS =
      new Watchdog.Limits(Duration.ofSeconds(5), Duration.ofSeconds(30));

  /** A client's events wait for the formatter, so its failure must come within their timeout. */
  private static final Watchdog.Limits FORMATTER_LIMITS =
      new Watchdog.Limits(Duration.ofSeconds(5), Duration.ofSeconds(10));

  /** Bounds the peer's heap for the JSON of one call. */
  private static final int MAX_FORMATTED_BYTES = 16 << 20;

  /** The processes of one contract, whatever its version. */
  record Processes(
      ProcessPool pool, Semaphore reportPermits, Semaphore indexPermits, Semaphore formatPermits) {
    Processes(ContractStore store) {
      this(
          new ProcessPool(store, ProcessPurpose.INSPECTION),
          new Semaphore(MAX_CONCURRENT_REPORTS + 1, true),
          new Semaphore(1, true),
          new Semaphore(1, true));
    }
  }

  private final ContractDefinition definition;
  private final Processes processes;
  private final ContractInspector formatter;
  private final BatchIndexer indexer;
  private volatile @Nullable Map<String, List<String>> parameterNamesByReport;

  InstalledCode(ContractDefinition definition, Processes processes) {
    this.definition = definition;
    this.processes = processes;
    formatter = createInspector(processes.formatPermits());
    indexer = new CheckedIndexer(createInspector(processes.indexPermits()));
  }

  public BatchIndexer getIndexer() {
    return indexer;
  }

  public Map<String, List<String>> getParameterNamesByReport() {
    Map<String, List<String>> names = parameterNamesByReport;
    if (names == null) {
      names = createInspector(processes.reportPermits()).getParameterNamesByReport();
      parameterNamesByReport = names;
    }
    return names;
  }

  /** Returns one JSON object in UTF-8. Also throws what {@code state} or {@code source} throws. */
  public byte[] runReport(
      String name, Invocation invocation, StateReader state, ReportSource source) {
    byte[] json =
        runCall(ChildCall.ofReport(name, invocation, state, source), processes.reportPermits())
            .returnValue();
    return JsonObjects.compactObject(new String(json, UTF_8))
        .map(text -> text.getBytes(UTF_8))
        .orElseThrow(() -> new ContractFailedException("the report returned no JSON object"));
  }

  /** Throws a rejection if the contract's {@code checkEffects} does. */
  public void checkEffects(CommittedEffects effects, Invocation invocation, StateReader state) {
    var _ =
        runCall(ChildCall.ofEffectsCheck(effects, invocation, state), processes.reportPermits());
  }

  public byte[] encodeRecordTypes() {
    return formatter.encodeRecordTypes();
  }

  /** Returns one result for each change. Its JSON is one object on one line, or empty. */
  public List<ContractInspector.FormattedRecord> formatRecords(
      List<ContractInspector.RecordChange> changes,
      Map<Integer, String> namesByOrganizationId,
      List<ContractInspector.RevealedSecret> secrets) {
    return mapAll(
            changes,
            remaining -> formatter.formatRecords(remaining, namesByOrganizationId, secrets),
            MAX_FORMATTED_BYTES / ContractInspector.MAX_RESULT_BYTES)
        .stream()
        .map(
            formatted ->
                new ContractInspector.FormattedRecord(
                    JsonObjects.compactObject(formatted.json()).orElse(""),
                    formatted.requestedSecrets()))
        .toList();
  }

  ContractDefinition getDefinition() {
    return definition;
  }

  Processes getProcesses() {
    return processes;
  }

  /** Repeats a method of {@link ContractInspector} until every item has its result. */
  static <T, R> List<R> mapAll(
      List<T> items, Function<List<T>, List<R>> prefixMapper, int maxCallCount) {
    List<R> results = new ArrayList<>(items.size());
    for (int count = 0; count < maxCallCount && results.size() < items.size(); count++) {
      results.addAll(prefixMapper.apply(items.subList(results.size(), items.size())));
    }
    if (results.size() != items.size()) {
      // The SDK splits a call of the formatter whose failure has the words "do not fit in".
      throw new ContractFailedException(
          "its results for " + items.size() + " items do not fit in " + maxCallCount + " messages");
    }
    return results;
  }

  private ContractInspector createInspector(Semaphore permits) {
    return (ContractInspector)
        Proxy.newProxyInstance(
            ContractInspector.class.getClassLoader(),
            new Class<?>[] {ContractInspector.class},
            (_, method, arguments) -> runCall(ChildCall.ofInspection(method, arguments), permits));
  }

  private <T> T runCall(ChildCall<T> call, Semaphore permits) {
    Watchdog.Limits limits = permits.equals(processes.formatPermits()) ? FORMATTER_LIMITS : LIMITS;
    return processes
        .pool()
        .useProcess(definition, permits, process -> process.runCall(call, limits));
  }
}
