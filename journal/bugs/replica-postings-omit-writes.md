# The replica's postings did not add up to the stock

**Found by** a [fault test](../read-fault-tests.md) that a model wrote: 2,447 in `stock_postings` for a stock of 3,447.

**Cause.** Only a delta made a posting. A site's first receipt and `adjust_stock` write the stock, and an event has no previous value.

**Fix.** A write or deletion of a sum posts its difference. The previous sum comes from the batch, or from the table in one statement before the batch's merge. There is no posting if the difference is 0,
as for a new account, or if the previous sum is unknown: NULL, undecoded, or not loaded yet.

**Cost.** One more statement for a batch with such a write. Earlier postings are not added, since that takes the same replay as a new database.

**Test.** `ReplicatorTest`: `postingsAddUpToASumThatWasWritten`, and `equalsAModelAfterRandomChangesAndCrashes`, which now compares each posting. `ReplicaTest` sums grain's on real processes.
