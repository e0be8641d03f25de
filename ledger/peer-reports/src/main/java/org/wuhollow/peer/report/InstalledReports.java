package org.wuhollow.peer.report;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.peer.contract.InstalledCode;
import org.wuhollow.peer.contract.InstalledCodeRegistry;

/** The reports of an installed JAR, which run in its sandbox. */
public record InstalledReports(InstalledCode code) implements ContractReports {
  public static Resolver createResolver(InstalledCodeRegistry registry) {
    return (_, definition) ->
        definition.getCodeHash().isEmpty()
            ? Optional.empty()
            : Optional.of(new InstalledReports(registry.getCode(definition)));
  }

  @Override
  public BatchIndexer getIndexer() {
    return code.getIndexer();
  }

  @Override
  public Map<String, List<String>> getParameterNamesByReport() {
    return code.getParameterNamesByReport();
  }

  @Override
  public byte[] runReport(
      String name, Invocation invocation, StateReader state, ReportSource source) {
    return code.runReport(name, invocation, state, source);
  }

  @Override
  public void checkEffects(CommittedEffects effects, Invocation invocation, StateReader state) {
    code.checkEffects(effects, invocation, state);
  }
}
