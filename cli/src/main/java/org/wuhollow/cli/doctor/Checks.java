package org.wuhollow.cli.doctor;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.core.config.Release;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.transport.Transport;

/** The thresholds that turn measurements into findings. */
final class Checks {
  private static final long WARNING_SKEW_MS = 5_000;
  private static final long ERROR_SKEW_MS = 60_000;
  private static final long MIN_FREE_BYTES = 1L << 30;
  private static final double BYTES_PER_GIB = 1 << 30;

  private Checks() {}

  /** The node read {@code nodeTimeMs} between {@code startMs} and {@code endMs} of this host. */
  static Finding checkClock(String subject, long nodeTimeMs, long startMs, long endMs) {
    long skewMs = nodeTimeMs - Math.clamp(nodeTimeMs, startMs, Math.max(startMs, endMs));
    if (Math.abs(skewMs) < WARNING_SKEW_MS) {
      return new Finding(Severity.OK, subject, "clock", "skew is " + skewMs + " ms");
    }
    return new Finding(
        Math.abs(skewMs) < ERROR_SKEW_MS ? Severity.WARNING : Severity.ERROR,
        subject,
        "clock",
        String.format(
            Locale.ROOT,
            "clock skew: the node is %d s %s this host; endorsers refuse transactions at 300 s; synchronize both with NTP",
            Math.abs(skewMs) / 1000,
            skewMs > 0 ? "ahead of" : "behind"));
  }

  /** {@code networkId} is the node's answer, which can have any length. */
  static Finding checkGenesis(String subject, ByteString networkId, Hash ownNetworkId) {
    ByteString expected = ownNetworkId.toByteString();
    if (networkId.equals(expected)) {
      return new Finding(Severity.OK, subject, "genesis", "network " + ownNetworkId);
    }
    return new Finding(
        Severity.ERROR,
        subject,
        "genesis",
        networkId.size() != expected.size()
            ? "the node sent a malformed network_id of " + networkId.size() + " bytes"
            : "the node has the genesis of network %s, but this directory that of %s; compare both with the hash that the members signed"
                .formatted(Hash.fromBytes(networkId), ownNetworkId));
  }

  static Finding checkDisk(
      String subject, String path, long freeBytes, long totalBytes, int minFreePercent) {
    double freePercent = 100.0 * freeBytes / totalBytes;
    String usage =
        String.format(
            Locale.ROOT,
            "%s has %.1f GiB free (%.0f%%)",
            path,
            freeBytes / BYTES_PER_GIB,
            freePercent);
    if (freeBytes >= MIN_FREE_BYTES && freePercent >= minFreePercent) {
      return new Finding(Severity.OK, subject, "disk", usage);
    }
    return new Finding(
        freeBytes < MIN_FREE_BYTES ? Severity.ERROR : Severity.WARNING,
        subject,
        "disk",
        usage + "; a node halts when its disk is full; enlarge the file system");
  }

  static Finding checkCertificate(String subject, Instant expiry, Instant now) {
    Duration remaining = Duration.between(now, expiry);
    if (remaining.compareTo(Transport.EXPIRY_WARNING_PERIOD) > 0) {
      return new Finding(Severity.OK, subject, "certificate", "valid until " + expiry);
    }
    return new Finding(
        remaining.isPositive() ? Severity.WARNING : Severity.ERROR,
        subject,
        "certificate",
        "the TLS certificate %s at %s; its organization must run 'wuhollow member renew'"
            .formatted(remaining.isPositive() ? "expires" : "expired", expiry));
  }

  /** {@code rulesVersion} is the one in force. */
  static Finding checkRelease(String subject, Release release, int rulesVersion) {
    Severity severity = Severity.OK;
    String advice = "";
    if (!release.canValidate(rulesVersion)) {
      severity = Severity.ERROR;
      advice = "; upgrade the node";
    } else if (rulesVersion < release.minRulesVersion()) {
      severity = Severity.ERROR;
      advice = "; nothing commits until the members approve 'wuhollow config propose upgrade'";
    } else if (!release.canValidate(Release.CURRENT.maxRulesVersion())) {
      severity = Severity.WARNING;
      advice = "; upgrade the node before the members activate " + Release.CURRENT.name();
    }
    return new Finding(
        severity,
        subject,
        "release",
        String.format(
            Locale.ROOT,
            "%s supports rules versions %d to %d, and %d is in force%s",
            release.name(),
            release.minRulesVersion(),
            release.maxRulesVersion(),
            rulesVersion,
            advice));
  }
}
