package org.wuhollow.transport;

import com.google.common.primitives.Ints;
import io.grpc.Context;
import io.grpc.Metadata;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;

/**
 * The highest rules version of an RPC's caller, from a request header. It only selects an error
 * message: nothing relies on it for safety.
 */
public record CallerVersion(int maxRulesVersion) {
  private static final CallerVersion OWN = new CallerVersion(Release.CURRENT.maxRulesVersion());
  private static final String OWN_HEADER_VALUE = Integer.toString(OWN.maxRulesVersion);
  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("wuhollow-rules-version", Metadata.ASCII_STRING_MARSHALLER);

  /** Set by {@link RpcServer}. Public so that tests can call a service without a connection. */
  public static final Context.Key<CallerVersion> CONTEXT_KEY =
      Context.keyWithDefault("wuhollow-caller-version", OWN);

  /** Returns the version of the caller whose RPC handler runs on this thread. */
  public static CallerVersion getCurrent() {
    return CONTEXT_KEY.get();
  }

  static void addOwnHeader(Metadata headers) {
    headers.put(HEADER, OWN_HEADER_VALUE);
  }

  static CallerVersion fromHeaders(Metadata headers) {
    return new CallerVersion(
        Objects.requireNonNullElse(
            Ints.tryParse(Objects.requireNonNullElse(headers.get(HEADER), "")),
            Release.UNREPORTED.maxRulesVersion()));
  }

  /** Returns the error for a client that cannot follow {@code configuration}. */
  public Optional<String> findRefusal(NetworkConfiguration configuration) {
    return configuration.getRulesVersion() <= maxRulesVersion
        ? Optional.empty()
        : Optional.of(
            "this client is too old: it implements rules version "
                + maxRulesVersion
                + ", but the network has activated version "
                + configuration.getRulesVersion()
                + "; upgrade the SDK, gateway or command to release "
                + Release.CURRENT.name());
  }
}
