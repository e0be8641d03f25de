# A damaged page of the reference index stayed until a look-up read it

**Found by** the chaos runs, whose audit failed on it. They had been changed to revert such damage.

**Cause.** A start reads only the headers and filters of the runs, and the largest runs are never merged.

**Fix.** After a start, the maintenance thread verifies every page once, between merges and at their rate. A damaged run is rebuilt as before.

**Cost.** A start reads the whole index in the background, at up to 16 MiB/s. The peer is not ready while it rebuilds a run.

**Test.** `ReferenceIndexTest.damagedPageIsReplacedAfterAStartWithoutAnySearch`.
