package org.wuhollow.transport;

import java.util.HashMap;
import java.util.Map;

/**
 * The bytes of large, partly received requests of all callers of a server. Past the threshold, a
 * caller can only grow to an equal share of it, so others can never exclude it. With n callers, the
 * total is at most (1 + ln n) times the threshold. Thread-safe.
 */
final class RequestMemory {
  private final long thresholdBytes;
  private final Map<CallerQuota, Long> bytesByCaller = new HashMap<>();
  private long totalBytes;

  RequestMemory(long thresholdBytes) {
    this.thresholdBytes = thresholdBytes;
  }

  synchronized boolean tryReserveBytes(CallerQuota caller, long sizeBytes) {
    long callerBytes = bytesByCaller.merge(caller, sizeBytes, Long::sum);
    totalBytes += sizeBytes;
    if (totalBytes > thresholdBytes && callerBytes > thresholdBytes / bytesByCaller.size()) {
      releaseBytes(caller, sizeBytes);
      return false;
    }
    return true;
  }

  synchronized void releaseBytes(CallerQuota caller, long sizeBytes) {
    totalBytes -= sizeBytes;
    bytesByCaller.merge(caller, -sizeBytes, Long::sum);
    bytesByCaller.remove(caller, 0L);
  }
}
