package org.wuhollow.peer.sync;

import java.util.Optional;
import java.util.function.LongSupplier;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.SignedHeader;

/**
 * The highest header that is proven final. A peer is not ready below it, so it counts only while
 * its signers are orderers: retired keys must not delay readiness. Thread-safe.
 */
final class KnownHead {
  private static final long ABSENCE_TIMEOUT_MS = 20_000;

  private final LongSupplier clockMs;
  private SignedHeader header = SignedHeader.getDefaultInstance();
  private long height;
  private long configurationNumber;
  private long lastShownTimeMs;

  KnownHead(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** {@code previous} must not be in use any more. */
  synchronized void copyFrom(KnownHead previous) {
    header = previous.header;
    height = previous.height;
    configurationNumber = previous.configurationNumber;
    lastShownTimeMs = clockMs.getAsLong();
  }

  /** {@code configuration} was in force before {@code newHeader} was verified. */
  synchronized void recordHeader(
      long newHeight, SignedHeader newHeader, NetworkConfiguration configuration) {
    if (newHeight > getHeight(configuration)) {
      height = newHeight;
      header = newHeader;
      configurationNumber = configuration.getNumber();
    }
    if (newHeader.getHeader().equals(header.getHeader())) {
      lastShownTimeMs = clockMs.getAsLong();
    }
  }

  /**
   * Returns whether the header is above {@code receivedHeight}, and no node shows it any more. It
   * still counts: orderers that have returned from old disks show a lower head too.
   */
  synchronized boolean isAbsent(NetworkConfiguration configuration, long receivedHeight) {
    return getHeight(configuration) > receivedHeight
        && clockMs.getAsLong() - lastShownTimeMs >= ABSENCE_TIMEOUT_MS;
  }

  /** Returns whether the header is above {@code receivedHeight} and not shown for a while. */
  synchronized boolean needsConfirmation(NetworkConfiguration configuration, long receivedHeight) {
    return getHeight(configuration) > receivedHeight
        && clockMs.getAsLong() - lastShownTimeMs >= ABSENCE_TIMEOUT_MS / 2;
  }

  /**
   * Forgets and returns the header if it is above {@code receivedHeight}, and no node has shown it
   * since {@code vouchTimeMs}.
   */
  synchronized Optional<SignedHeader> discardHeader(long receivedHeight, long vouchTimeMs) {
    if (height <= receivedHeight || lastShownTimeMs >= vouchTimeMs) {
      return Optional.empty();
    }
    height = 0;
    return Optional.of(header);
  }

  synchronized long getHeight(NetworkConfiguration configuration) {
    if (configuration.getNumber() > configurationNumber) {
      configurationNumber = configuration.getNumber();
      if (!FinalityVerifier.hasCorrectSigner(configuration, header)) {
        height = 0;
      }
    }
    return height;
  }
}
