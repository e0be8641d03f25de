package org.wuhollow.client;

import java.time.Duration;
import java.util.Map;

/**
 * A read of committed state.
 *
 * @param minHeight the lowest height to read at; the client waits for it until {@code timeout}
 */
public record Query(
    ClientIdentity identity,
    String contract,
    String function,
    Map<String, String> arguments,
    Duration timeout,
    long minHeight) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  public Query {
    arguments = Map.copyOf(arguments);
    CallLimits.check(timeout, minHeight);
  }

  public static Query of(
      ClientIdentity identity, String contract, String function, Map<String, String> arguments) {
    return new Query(identity, contract, function, arguments, DEFAULT_TIMEOUT, 0);
  }

  public Query withTimeout(Duration timeout) {
    return new Query(identity, contract, function, arguments, timeout, minHeight);
  }

  public Query withMinHeight(long minHeight) {
    return new Query(identity, contract, function, arguments, timeout, minHeight);
  }
}
