package org.wuhollow.client;

import java.time.Duration;
import java.util.Optional;

/**
 * A peer's answer on a gateway token.
 *
 * @param validity until how long after the start of the call the answer lacks no revocation that is
 *     over 5 s old. That is less at a peer that is behind, and empty at one of release 0.4.0.
 */
public record TokenStatus(boolean isRevoked, Optional<Duration> validity) {}
