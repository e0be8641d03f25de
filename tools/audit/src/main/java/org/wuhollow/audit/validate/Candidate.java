package org.wuhollow.audit.validate;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction after stage 1.
 *
 * @param verdict VALID if it goes on to stage 2
 * @param transaction null if it is malformed or its bundle failed
 * @param unguardedKeyIndex the first changed key with a derived guard that is not among the
 *     required or overridable organizations, or -1
 * @param overridingKeyIndexes the earlier keys with a derived guard that is only among the latter
 * @param debits by key index
 */
public record Candidate(
    Verdict verdict,
    @Nullable Transaction transaction,
    int unguardedKeyIndex,
    Set<Integer> overridingKeyIndexes,
    Map<Integer, Debit> debits) {
  static Candidate reject(ValidityFlag flag, int subject, @Nullable Transaction transaction) {
    return new Candidate(new Verdict(flag, subject), transaction, -1, Set.of(), Map.of());
  }

  static Candidate reject(ValidityFlag flag, @Nullable Transaction transaction) {
    return reject(flag, Verdict.NO_SUBJECT, transaction);
  }
}
