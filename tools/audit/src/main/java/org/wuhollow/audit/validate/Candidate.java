package org.wuhollow.audit.validate;

import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction after stage 1.
 *
 * @param verdict VALID if it goes on to stage 2
 * @param transaction null if it is malformed or its bundle failed
 * @param unguardedKeyIndex the first changed key with a derived guard that is not among the
 *     required organizations, or -1
 */
public record Candidate(Verdict verdict, @Nullable Transaction transaction, int unguardedKeyIndex) {
  static Candidate reject(ValidityFlag flag, int subject, @Nullable Transaction transaction) {
    return new Candidate(new Verdict(flag, subject), transaction, -1);
  }

  static Candidate reject(ValidityFlag flag, @Nullable Transaction transaction) {
    return reject(flag, Verdict.NO_SUBJECT, transaction);
  }
}
