package org.wuhollow.bench.load;

import java.io.IOException;
import java.net.URI;

/** The running gateways of one organization. Thread-safe. */
public interface Gateways {
  /** A gateway's current process. No other process has had {@code instanceNumber}. */
  record Endpoint(URI url, int instanceNumber) {}

  int getCount();

  Endpoint getEndpoint(int index);

  /** Returns a new bearer token that all of the gateways accept. */
  String createToken(String identity) throws IOException;
}
