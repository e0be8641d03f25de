package org.wuhollow.transport;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Replaces addresses of the configuration that this process cannot reach. It affects no trust,
 * since a client checks the server's node name and not its host.
 */
public final class AddressOverrides {
  public static final String VARIABLE = "WUHOLLOW_ADDRESS_OVERRIDES";

  private final Map<HostAndPort, HostAndPort> replacements = new HashMap<>();

  /** Parses {@code HOST:PORT=HOST:PORT,...}, or throws {@link IllegalArgumentException}. */
  AddressOverrides(String text) {
    for (String entry : Splitter.on(',').trimResults().omitEmptyStrings().split(text)) {
      List<String> addresses = Splitter.on('=').trimResults().splitToList(entry);
      try {
        if (addresses.size() != 2) {
          throw new IllegalArgumentException("it must have one '='");
        }
        if (replacements.put(parseAddress(addresses.getFirst()), parseAddress(addresses.getLast()))
            != null) {
          throw new IllegalArgumentException("an earlier entry replaces the same address");
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s has the invalid entry '%s': %s; the form is HOST:PORT=HOST:PORT,..."
                .formatted(VARIABLE, entry, e.getMessage()));
      }
    }
  }

  static AddressOverrides readEnvironment() {
    return new AddressOverrides(Objects.requireNonNullElse(System.getenv(VARIABLE), ""));
  }

  /** Returns the address to connect to. {@code host} must be valid. */
  HostAndPort resolveAddress(String host, int port) {
    HostAndPort address = HostAndPort.fromParts(host.toLowerCase(Locale.ROOT), port);
    return replacements.getOrDefault(address, address);
  }

  private static HostAndPort parseAddress(String text) {
    HostAndPort address = HostAndPort.fromString(text.toLowerCase(Locale.ROOT));
    if (address.getPortOrDefault(0) == 0) {
      throw new IllegalArgumentException("'" + text + "' needs a port from 1 to 65535");
    }
    HostNames.requireValid(address.getHost());
    return address;
  }
}
