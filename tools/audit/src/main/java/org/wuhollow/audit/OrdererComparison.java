package org.wuhollow.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.wuhollow.audit.check.Findings;

/** Compares the orderers' headers with the re-validated chain, and above it with each other. */
final class OrdererComparison {
  /** An orderer is removed at its first block that differs from the peers'. */
  private final List<OrdererChain> agreeingChains;

  private final Findings findings;

  OrdererComparison(List<OrdererChain> chains, Findings findings) {
    agreeingChains = new ArrayList<>(chains);
    this.findings = findings;
    chains.forEach(chain -> chain.warnings().forEach(warning -> addFailure(chain, warning)));
  }

  void compareBlocks(List<ChainPosition> positions) {
    for (OrdererChain chain : List.copyOf(agreeingChains)) {
      positions.stream()
          .filter(
              position -> chain.contradictsBlock(position.height(), position.verdict().blockHash()))
          .findFirst()
          .ifPresent(
              position -> {
                agreeingChains.remove(chain);
                addFork(position.height(), chain, "the peers");
              });
    }
  }

  void finishComparison(long lastHeight) {
    for (int index = 0; index < agreeingChains.size(); index++) {
      OrdererChain chain = agreeingChains.get(index);
      LedgerSummary.Run hashes = chain.hashes();
      if (hashes.firstHeight() > Math.max(1, lastHeight)) {
        findings.addFailure(
            null,
            hashes.firstHeight(),
            "orderer "
                + chain.name()
                + " was not compared with the peers: its headers start above their blocks");
      }
      for (OrdererChain other : agreeingChains.subList(0, index)) {
        LongStream.range(hashes.firstHeight(), hashes.computeEndHeight())
            .filter(height -> other.contradictsBlock(height, hashes.getDigest(height)))
            .findFirst()
            .ifPresent(height -> addFork(height, chain, "orderer " + other.name()));
      }
    }
  }

  private void addFork(long height, OrdererChain chain, String otherNodes) {
    findings.addFailure(
        null,
        height,
        "the chain forks: orderer "
            + chain.name()
            + " and "
            + otherNodes
            + " hold different blocks");
  }

  private void addFailure(OrdererChain chain, String message) {
    findings.addFailure(
        null, chain.hashes().computeEndHeight(), "orderer " + chain.name() + ": " + message);
  }
}
