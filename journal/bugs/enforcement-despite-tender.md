# A bank could block a repayment and then take the collateral

**Found** by the project's own review of consent. The first remedy, a tender, postponed enforcement by only 14 days.

**Cause.** The period was limited for fear that a borrower would tender and then block the payment for good. That
overlooked what the borrower would gain: nothing. Its cash must stay in an account at that bank, and its collateral
stays pledged. As soon as it uses the cash, the bank enforces, without the borrower's endorsement.

**Fix.** In grain version 3 a covered tender bars enforcement without a time limit, and from the maturity on the bank
takes the cash with `collect_repayment`. Each account has a queue of its tendered loans, so the same cash covers only
one. Whether an earlier loan is still open is read from its collateral, because the bank can rewrite its status record.
A tender of version 2 did not consent to a collection, and keeps its 14 days until the borrower repeats it.

A scan of all tenders instead of the queue was rejected: the borrower could add enough to exceed any read budget.

**Cost.** A new function and key type. While a borrower withholds its endorsement, the bank has a locked deposit and the
pledge, but no cash in its own account. Enforcement now always reads a tendered account, and can conflict with its payments.

**Tests.** `LoanTendersTest`, `GrainInvariantsTest.findsEnforcementDespiteAFundedTender`.
