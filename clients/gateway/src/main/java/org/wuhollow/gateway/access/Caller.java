package org.wuhollow.gateway.access;

import java.time.Instant;
import org.wuhollow.client.ClientIdentity;

/** The bearer of a valid token. {@code mayApprove} refers to governance proposals. */
public record Caller(
    String tokenId,
    Instant expiry,
    boolean isReadOnly,
    boolean mayApprove,
    ClientIdentity identity) {}
