package org.wuhollow.core.config;

/** Data uses a format or rules version that this release does not implement. A node halts on it. */
public final class UnsupportedVersionException extends RuntimeException {
  public UnsupportedVersionException(String subject, long version, long supportedVersion) {
    super(
        subject
            + " is "
            + version
            + ", but this release implements "
            + supportedVersion
            + "; upgrade Wuhollow on this machine");
  }
}
