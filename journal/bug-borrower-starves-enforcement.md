# A borrower without cash could keep its loan from being enforced

**Found** by a tester (a model), on real processes. While the borrower repeated its tenders, every `enforce_loan` ended in a conflict.

**Cause.** An enforcement reads the tender, its queue and the earlier loans, and the borrower could rewrite the first two without the bank.

**Fix.** A tender changes only to become covered, so each further change needs a payment, which the bank endorses. An account that
cannot cover the loan spares the other reads. The terms could be churned likewise, so an arbiter's own reads now get a turn on keys that other members update.

Conversely, a tender read the former collateral of ended loans, which the bank can change. It now does so only if its queue is full.

**Cost.** A repeated tender is rejected.

**Tests.** `LoanTendersTest.tenderChangesOnlyToBecomeCovered` and `tenderReadsNoReceiptThatTheBankCanChange`,
 `KeyClaimsTest.ownReadGetsATurnAmongARivalsUpdates`.

**Still open**, by reading. A borrower and two others can forge the tender in every block, and a modified client can hold back endorsed
withdrawals and order one in each. Leaving those reads unrecorded would let a bank use endorsements from just before a timely tender, and so take
collateral. The members can suspend such a borrower. `LoanTendersTest` has a test that is expected to fail.
