package org.wuhollow.gateway.access;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What is stored of a token: only its hash, so a copy of the file gives no access.
 *
 * @param governance whether it can approve proposals; absent from the file if not
 * @param created ISO 8601, as is {@code expires}
 */
public record TokenRecord(
    int formatVersion,
    String id,
    String identity,
    boolean readOnly,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean governance,
    String created,
    String expires,
    String sha256) {
  static final int FORMAT_VERSION = 1;
}
