package org.wuhollow.chaos;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.wuhollow.cli.cluster.LocalGateways;
import org.wuhollow.node.ClusterDirectory;

/** The gateways of the organization with the most load, and their faults. */
final class ChaosGateways implements AutoCloseable {
  private static final String ORGANIZATION = "trader1";

  private final List<String> names;
  private final LocalGateways processes;
  private final Violations violations;

  ChaosGateways(ClusterDirectory directory, List<String> names, Violations violations)
      throws IOException {
    this.names = names;
    this.violations = violations;
    processes =
        new LocalGateways(
            directory.getOrganizationPath(ORGANIZATION), names.size(), ChaosNode.JVM_OPTIONS);
  }

  /** Returns the ready gateways by the name of their organization. */
  Map<String, LocalGateways> startGateways() throws IOException, InterruptedException {
    for (int index = 0; index < names.size(); index++) {
      processes.startProcess(index);
    }
    for (int index = 0; index < names.size(); index++) {
      processes.waitUntilListening(index);
    }
    waitUntilReady();
    return names.isEmpty() ? Map.of() : Map.of(ORGANIZATION, processes);
  }

  boolean isTarget(Fault fault) {
    return names.containsAll(fault.targets());
  }

  void injectFault(Fault fault) throws IOException, InterruptedException {
    Thread.sleep(fault.startMs());
    int index = names.indexOf(fault.targets().getFirst());
    Process process = processes.getProcess(index);
    if (fault.kind() == FaultKind.PAUSE) {
      ProcessControl.sendSignal(process, "STOP");
      Thread.sleep(fault.durationMs());
      ProcessControl.sendSignal(process, "CONT");
    } else {
      if (!process.isAlive()) {
        violations.add(names.get(index) + " exited with code " + process.exitValue());
      }
      process.destroyForcibly().waitFor();
      Thread.sleep(fault.durationMs());
      processes.startProcess(index);
      processes.waitUntilListening(index);
    }
  }

  void waitUntilReady() throws RecoveryException, InterruptedException {
    for (int index = 0; index < names.size(); index++) {
      try {
        processes.waitUntilReady(index);
      } catch (IOException e) {
        throw new RecoveryException(names.get(index) + ": " + e.getMessage());
      }
    }
  }

  @Override
  public void close() {
    processes.close();
  }
}
