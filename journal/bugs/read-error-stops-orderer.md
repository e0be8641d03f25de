# A read error in an old segment stopped an orderer

**Found by** a tester, which is a model, by reading.

**Symptom.** In a simulation, an I/O error in a sealed segment of `headers/` failed the start. One in `headers/` or `payloads/` stopped the orderer when another orderer requested that block.
On real processes, an orderer whose start did not read the two unreadable segments kept running, and never replaced them.

**Cause.** Only a failed checksum counted as damage. The scrubber skipped a segment after a read error, and the other readers threw.

**Fix.** A read error in a stored block, a segment's file header or a repaired copy starts a repair, as it does at a peer.
The recovery of the head and of undecided batches still stops: the error may be transient, and those records may have no other copy.

**Cost.** A transient error causes a needless copy in `repaired/`.

**Tests.** `BlockRepairTest.headerSegmentWithReadErrorsIsReplacedAfterAStart` and `readErrorDuringAnotherOrderersCatchUpStartsARepair`.
`readErrorAtTheHeadStopsTheStartAndDiscardsNothing` passes with and without the fix.
On real processes, two segments were links to a directory, so that reads failed. With the fix they were replaced and the audit passed, in one run.
