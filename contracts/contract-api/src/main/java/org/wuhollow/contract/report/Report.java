package org.wuhollow.contract.report;

import java.util.List;
import org.wuhollow.contract.ContractContext;

/**
 * A paged read. Unlike a function, it is not part of the network configuration.
 *
 * <p>The handler's context shows the state at the report's height.
 */
public record Report(String name, List<String> parameterNames, Handler handler) {
  /** Sets the context's return value to a JSON object with the array {@code rows}. */
  @FunctionalInterface
  public interface Handler {
    void invoke(ContractContext context, ReportSource source);
  }

  public Report {
    parameterNames = List.copyOf(parameterNames);
  }
}
