package org.wuhollow.transport;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.regex.Pattern;

/** Decides which hosts a channel can be opened to. */
public final class HostNames {
  private static final int MAX_LENGTH = 253;
  private static final Pattern OVERLONG_LABEL = Pattern.compile("[^.]{64}");

  private HostNames() {}

  /** gRPC parses the host as that of a URI, and TLS sends it as a DNS name. */
  public static boolean isValid(String host) {
    try {
      String parsed = new URI(null, null, host, 1, null, null, null).getHost();
      return (host.equals(parsed) || ("[" + host + "]").equals(parsed))
          && host.length() <= MAX_LENGTH
          && !OVERLONG_LABEL.matcher(host).find();
    } catch (URISyntaxException e) {
      return false;
    }
  }

  public static void requireValid(String host) {
    if (!isValid(host)) {
      throw new IllegalArgumentException(
          "host '"
              + host.replaceAll("\\p{Cc}", "?")
              + "' must be an IP address, or a DNS name of letters, digits, '-' and '.'");
    }
  }
}
