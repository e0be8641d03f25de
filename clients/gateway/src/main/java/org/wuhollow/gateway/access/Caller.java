package org.wuhollow.gateway.access;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;

/**
 * The bearer of a valid token.
 *
 * @param mayApprove refers to governance proposals
 * @param user the name that an OpenID provider has stated, or null for a token of the directory
 */
public record Caller(
    String tokenId,
    Instant expiry,
    boolean isReadOnly,
    boolean mayApprove,
    ClientIdentity identity,
    @Nullable String user) {
  Caller withIdentity(ClientIdentity otherIdentity) {
    return new Caller(tokenId, expiry, isReadOnly, mayApprove, otherIdentity, user);
  }
}
