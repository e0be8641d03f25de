package org.wuhollow.gateway.api;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.wuhollow.protocol.ContractDefinition;

/** Caches the annotations of installed contracts, whose JARs only peers have. Not thread-safe. */
final class InstalledAnnotations {
  /** For all contracts together. Signing in to the console waits this long while no peer runs. */
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  private final BiFunction<ContractDefinition, Duration, String> fetcher;
  private final Map<ByteString, String> yamlByCodeHash = new HashMap<>();
  private int installedCount;
  private long lastFetchNanos;

  InstalledAnnotations(BiFunction<ContractDefinition, Duration, String> fetcher) {
    this.fetcher = fetcher;
  }

  void setContracts(List<ContractDefinition> contracts) {
    List<ByteString> codeHashes =
        contracts.stream()
            .map(ContractDefinition::getCodeHash)
            .filter(hash -> !hash.isEmpty())
            .distinct()
            .toList();
    yamlByCodeHash.keySet().retainAll(codeHashes);
    installedCount = codeHashes.size();
  }

  boolean isRetryDue() {
    return yamlByCodeHash.size() < installedCount
        && System.nanoTime() - lastFetchNanos > RETRY_INTERVAL.toNanos();
  }

  /** Throws a {@code LedgerException} if no peer supplies the file. */
  String loadYaml(ContractDefinition contract) {
    try {
      return yamlByCodeHash.computeIfAbsent(
          contract.getCodeHash(),
          _ -> fetcher.apply(contract, FETCH_TIMEOUT.dividedBy(installedCount)));
    } finally {
      lastFetchNanos = System.nanoTime();
    }
  }
}
