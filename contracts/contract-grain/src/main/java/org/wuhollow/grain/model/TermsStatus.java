package org.wuhollow.grain.model;

import java.util.List;

/**
 * The progress of a loan or a credit as its terms record it. All parties guard the terms, so unlike
 * the bank's status record, this can be trusted to move their assets.
 */
public enum TermsStatus {
  /**
   * Written by version 1 of the contract, which kept the progress in the bank's record only. Such
   * terms may be used up, so they authorize no pledge or debit until their owner repeats the
   * request. To WITHDRAWN, DECLINED, REQUESTED or CONFIRMED; an open loan also to OPEN or PAID.
   */
  UNTRACKED,
  WITHDRAWN,
  /** To WITHDRAWN, DECLINED or OPEN. */
  REQUESTED,
  /** To PAID. */
  OPEN,
  /** The borrower has repaid, or the applicant has paid. */
  PAID,
  /** An open credit of version 1 that its applicant has confirmed as unpaid. To PAID. */
  CONFIRMED,
  /** The bank has refused the request. */
  DECLINED;

  static final List<TermsStatus> VALUES = List.of(values());
}
