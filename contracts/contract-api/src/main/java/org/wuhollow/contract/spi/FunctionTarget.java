package org.wuhollow.contract.spi;

import java.util.List;

/** A function as the network's configuration defines it. */
public record FunctionTarget(
    int contractId,
    String contractName,
    int functionId,
    String functionName,
    List<String> parameterNames,
    List<Integer> secretIndexes,
    boolean isQuery) {
  public String getQualifiedName() {
    return contractName + "." + functionName;
  }
}
