# A former member's tender froze its collateral

**Found by** a tester (a model), in the fix that removed the tender's time limit. A borrower tendered and left the
network. Its bank could then neither collect nor enforce, so 5,600,000 lb stayed pledged for good.

**Cause.** The fix assumed that a borrower who blocks the collection will at some time use its cash. A former member's
account is frozen, and so covers the tender forever.

**Fix.** The tender of a former member does not bar enforcement, in the contract and in the audit. Expelling a borrower
that blocks the collection therefore ends the deadlock. Keeping the 14 days was rejected: an ID is never used again, so
nothing can change in that time.

**Cost.** A majority that expels a borrower lets the bank enforce. It could already freeze that borrower's assets.

**Tests.** `LoanTendersTest.bankEnforcesOnceTheBorrowerHasLeft`, `FormerMemberAuditTest`.
