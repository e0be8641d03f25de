package org.wuhollow.gateway.oidc;

import org.jspecify.annotations.Nullable;

/** Learns who has presented a token, also if the gateway then refuses it. */
public interface BearerListener {
  /** {@code user} is null unless the provider has signed that name. */
  void recordBearer(String tokenId, @Nullable String user);
}
