package org.wuhollow.audit.validate;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Authorization;
import org.wuhollow.audit.format.Bundle;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.Secrets;

/**
 * A well-formed transaction.
 *
 * @param session that of the transaction's bundle, or of its run in a shared bundle
 * @param result null for a cancellation
 */
public record Transaction(
    ByteString id,
    Proposal proposal,
    Authorization authorization,
    Bundle.@Nullable Session session,
    @Nullable Result result) {
  public Secrets getSecrets() {
    return result == null ? Secrets.NONE : result.secrets();
  }
}
