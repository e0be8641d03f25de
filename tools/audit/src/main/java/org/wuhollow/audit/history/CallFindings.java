package org.wuhollow.audit.history;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/** Reports failures of calls under the names of their files and functions. Thread-safe. */
record CallFindings(List<Source> sources, Findings findings) {
  /** A history file, and the contract of its calls. */
  record Source(Path path, ContractDefinition contract) {}

  FunctionDefinition getFunction(CallName call) {
    return sources.get(call.fileIndex()).contract.getFunctions(call.functionId());
  }

  String getFunctionName(CallName call) {
    return getFunction(call).getName();
  }

  String describeCall(CallName call) {
    return "call "
        + call.callId()
        + " ("
        + getFunctionName(call)
        + ") in "
        + sources.get(call.fileIndex()).path;
  }

  void addFailure(CallName call, @Nullable Long height, String message) {
    findings.addFailure(null, height, describeCall(call) + ": " + message);
  }
}
