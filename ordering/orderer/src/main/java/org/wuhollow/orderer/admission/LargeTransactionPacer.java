package org.wuhollow.orderer.admission;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.protocol.Limits;

/**
 * Spreads an organization's unusually large transactions over time. Within the {@link LedgerQuota},
 * a few dozen of them make blocks of megabytes, and all later blocks wait for those at every relay.
 * See journal/member-budgets.md.
 */
final class LargeTransactionPacer {
  private static final long UNPACED_BYTES_PER_TRANSACTION = 32 << 10;
  private static final double SHARE_OF_QUOTA = 1.0 / 16;
  private static final double BURST_SECONDS = 0.25;

  private final Map<Integer, TokenBucket> bucketsByOrganization = new HashMap<>();

  /** Returns 0 and charges the bundle, or the milliseconds until it could be admitted. */
  long acquire(int organizationId, int sizeBytes, int transactionCount, Limits limits, long nowMs) {
    long excessBytes = sizeBytes - UNPACED_BYTES_PER_TRANSACTION * transactionCount;
    if (excessBytes <= 0) {
      return 0;
    }
    double bytesPerSecond =
        SHARE_OF_QUOTA
            * Math.max(
                limits.getMaxOrganizationBytesPerSecond(),
                ConfigurationDefaults.LIMITS.getMaxOrganizationBytesPerSecond());
    double burstBytes = bytesPerSecond * BURST_SECONDS;
    TokenBucket bucket =
        bucketsByOrganization.computeIfAbsent(
            organizationId, _ -> new TokenBucket(bytesPerSecond, burstBytes, nowMs));
    bucket.setRate(bytesPerSecond, burstBytes);
    return bucket.tryAcquire((double) excessBytes, nowMs) ? 0 : bucket.getDelayMs(nowMs);
  }
}
