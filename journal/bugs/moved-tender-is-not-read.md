# A loan was enforced although a moved tender had covered it

**Found** by a tester (a model), on real processes with a shifted clock. Over 15 days after a loan's maturity, the borrower moved the tender of a longer loan
to another account, which left enough cash for the first. An enforcement that was endorsed before the move, and ordered after it, was valid.

**Cause.** The [fix for forged tenders](borrower-starves-enforcement.md) recorded no read of any tender once that of the enforced loan was final.
A review by reading had noticed this, and wrongly judged it harmless.

**Fix.** Each tender is final by the maturity of its own loan.

**Cost.** A borrower that holds enough cash for the loan, and forges such an earlier tender, can delay the enforcement until that tender is final too.

**Test.** `LoanTendersTest.enforcementConflictsWithTheMoveOfAnEarlierTenderThatIsNotFinal`.
