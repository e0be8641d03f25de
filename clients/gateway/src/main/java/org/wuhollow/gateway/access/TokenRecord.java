package org.wuhollow.gateway.access;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What is stored of a token: only its hash, so a copy of the file gives no access.
 *
 * @param publicKey the identity's key, in hex, so that a later holder of the name is another
 *     identity; empty and absent from the file for the admin, and as written by release 0.2.0
 * @param governance whether it can approve proposals; absent from the file if not
 * @param created ISO 8601, as is {@code expires}
 */
public record TokenRecord(
    int formatVersion,
    String id,
    String identity,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String publicKey,
    boolean readOnly,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean governance,
    String created,
    String expires,
    String sha256) {
  static final int FORMAT_VERSION = 1;
}
