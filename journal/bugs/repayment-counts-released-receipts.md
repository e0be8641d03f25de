# A repayment had to free receipts that a majority had released

**Found by** a tester, which is a model. After a `release`, `get_loan` showed no receipts, but `repay_loan amount=A` was rejected with "does not free exactly 0 receipts".

**Cause.** A majority cannot change the terms, which still list the receipts, and the check of the shares ignored the ruling.

**Fix.** In grain version 5, `amount` alone pays any part of such a loan, and the audit accepts that. A transaction cannot branch on a secret amount, so the whole rest as `amount` is still
rejected, now with the advice to omit it.

**The whole rest stays open** (`wholeRestAsAmountEndsAReleasedLoan`). A partial and a last payment must write different public records, and a third endorser must compute them without the amount.
So the call has to say which it is, as for any loan. Accepting the payment and leaving the loan `open` was worked out on paper: its parties could show it as repaid, but every other member,
the index and the replica would show an overdue loan. A rejection that names the right call loses nothing.

**The audit** accepts more after a release. `ConfidentialGrainInvariantsTest` has failing cases for each such rule, from `findsAReleaseThatDropsTheEarlierPledgeToAMember` on.

**Cost.** None.

**Test.** `LoanRepaymentsTest.partialRepaymentNeedsNoReleaseCountAfterAMajoritysRelease`, and `ConfidentialGrainInvariantsTest.passesAPartialRepaymentOfSeveralSharesAfterARelease`.

The replica's `loans` had [the same mistake](replica-loans-ignore-other-records.md).
