# A failed delta could reject an operation that was possible at its height

**Found** by a tester (a model), by reading; a test of the validator confirmed it. A full `repay_loan` lacked the funds. A partial repayment from another
account followed in the same block, and made the rest affordable. The first call stayed rejected, and reported that block's height.

**Cause.** At the end of the block, validators checked again only the key whose delta had failed, and not the reads from which the contract had computed it.

**Fix.** Both validators check those reads and ranges too, as for a rejection's record. This is part of rules version 3.
The peer sums deltas in place, so it now undoes the sums of a failed transaction. Without that, read bounds saw a sum or the stored integer,
depending on the peer's overlay; the second test showed it before the change was committed.

**Cost.** One more attempt in that race.

**Tests.** `ReadBoundsTest.failedDeltaSettlesNothingIfItsReadsChangeLaterInTheBlock`, `failedDeltaIsCheckedAgainWithoutItsEarlierSums`.
