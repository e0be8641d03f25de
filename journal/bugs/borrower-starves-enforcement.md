# A borrower without cash could keep its loan from being enforced

**Found** by a tester (a model), on real processes. While the borrower repeated its tenders, every `enforce_loan` ended in a conflict.

**Cause.** An enforcement reads the tender, its queue and the earlier loans, and the borrower could rewrite the first two without the bank.

**Fix.** A tender changes only to become covered, so each further change needs a payment, which the bank endorses. An account that
cannot cover the loan spares the other reads. The terms could be churned likewise, so an arbiter's own reads now get a turn on keys that other members update.

Conversely, a tender read the former collateral of ended loans, which the bank can change. It now does so only if its queue is full.

**Cost.** A repeated tender is rejected.

**Tests.** `LoanTendersTest.tenderChangesOnlyToBecomeCovered` and `tenderReadsNoReceiptThatTheBankCanChange`,
 `KeyClaimsTest.ownReadGetsATurnAmongARivalsUpdates`.

## Forged tenders and withheld transactions

A borrower and two others could still forge the tender in every block, and a modified client could hold back endorsed withdrawals and order one in each.

**Fix.** Tenders end 14 days after the maturity. From a day later an enforcement records no read of them, since any change is the
borrower's forgery. It depends on the account only through read bounds, a new condition of rules version 3. Overdue repayments
and amendments, which change the terms, are limited to 100 each.

**Rejected** on paper: an unrecorded read of the account, or of a tender without a deadline. A confirmed deposit or tender could then lose to older endorsements.

**Cost.** Those limits. Such a borrower can still delay an enforcement for 15 days, or until the loans that it tendered earlier are as overdue.
Against a forged tender, the endorsers must see the same one, which can take several attempts.

**Tests.** `LoanTendersTest`, `ReadBoundsTest`. Not run on real processes, which would take 15 days.
