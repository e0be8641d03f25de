package org.wuhollow.governance;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.transport.HostNames;

/** The address at which other members reach a node. */
public record Endpoint(String host, int port) {
  /** The next port is the node's monitoring port. */
  private static final int MAX_PORT = 65_534;

  public Endpoint {
    HostNames.requireValid(host);
    if (port < 1 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "the port of host " + host + " is " + port + ", but must be from 1 to " + MAX_PORT);
    }
  }

  public static Endpoint parse(String text) {
    Matcher matcher = Pattern.compile("([A-Za-z0-9._-]+):([1-9][0-9]{0,4})").matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "address '%s' must be HOST:PORT, with a port from 1 to %d",
              text,
              MAX_PORT));
    }
    return new Endpoint(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }
}
