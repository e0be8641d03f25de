package org.wuhollow.gateway.access;

/**
 * What is stored of a token: only its hash, so a copy of the file gives no access.
 *
 * @param created ISO 8601, as is {@code expires}
 */
public record TokenRecord(
    int formatVersion,
    String id,
    String identity,
    boolean readOnly,
    String created,
    String expires,
    String sha256) {
  static final int FORMAT_VERSION = 1;
}
