# A repayment of 0 failed every later audit

**Found** by a tester, which is a model. The first receipt of a loan secured less than half a cent. `repay_loan release=1` paid 0.00 and freed it, and the audit said that the repaid amount does not rise.

**Cause.** The contract checked the minimum of a stated amount, but not of a computed one. The audit required an increase.

**Fix.** Grain version 5 rejects a computed payment of 0, and any stated amount frees such a receipt. The audit accepts a payment of 0 that frees a receipt, since ledgers can already hold one; it still checks that the share is paid.
A statement names no counterparty for it, instead of the payer itself.

**Test.** `LoanRepaymentsTest.shareThatRoundsToZeroIsFreedOnlyWithAPayment` and `ConfidentialGrainInvariantsTest.passesARepaymentOfZeroByVersionFour`.
