# A kill at a new Raft segment stops the next start

Found by a tester, which is a model. The start failed with a `NullPointerException`, and advised moving the intact files away, which would have discarded the votes.

**Cause.** Ratis's `matchLogSegment` deletes an open segment of 0 bytes and returns null. `Replica` called every failure to open the log damage.

**Fix.** `SegmentRepair` deletes such a segment first. Only a failed checksum or a damaged atomic file gets the advice to move the files; any other failure says to keep them.

**Test.** `SegmentRepairTest.killBeforeTheFirstWriteOfASegmentIsNoDamage`, and `killAtAnyByteOfTheOpenSegmentKeepsTheClosedOnes`.
