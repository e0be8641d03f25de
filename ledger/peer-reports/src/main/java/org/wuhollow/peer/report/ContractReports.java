package org.wuhollow.peer.report;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;

/** The reports and the indexer of one contract, wherever its code runs. Thread-safe. */
public interface ContractReports {
  /** Finds a contract's code. It is called for every report, so it must not block. */
  @FunctionalInterface
  interface Resolver {
    Optional<ContractReports> findReports(
        NetworkConfiguration configuration, ContractDefinition definition);
  }

  BatchIndexer getIndexer();

  Map<String, List<String>> getParameterNamesByReport();

  /** Returns UTF-8 JSON. {@code state} and {@code source} are for the calling thread only. */
  byte[] runReport(String name, Invocation invocation, StateReader state, ReportSource source);

  /** Runs {@code Contract.checkEffects}, unless the code lacks the function of {@code effects}. */
  void checkEffects(CommittedEffects effects, Invocation invocation, StateReader state);
}
