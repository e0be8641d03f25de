# Segments overlapped within an archive

**Found by.** A model, while it fixed the [late mount](late-mount-hides-segments.md).

**Symptom.** A peer was restored without its archive disk, which was then mounted. It regained every block, but failed each audit.

**Cause.** The repair wrote segments with the restored log's boundaries among the disk's. A start aligned only segments of different directories.

**Fix.** A running peer that finds an unknown segment after its repairs reopens its ledger. A start also aligns an
archived segment whose offset file has entries beyond the next segment's first height.

**Rejected.** Reading the end of every archived segment at a start: that is about 4,700 files for each year, on the slowest disk.
Reopening before the repair forgets the hidden segments' boundaries, and an existing test failed.

**Cost.** A start opens each archived offset file. Such a mount interrupts the peer's services once.

**Test.** `HistoryRecoveryTest.archiveWithOtherBoundariesIsAlignedWithoutARestart` and `segmentsThatOverlapWithinTheArchiveAreAligned`.
The latter now also copies the long segment's offset file, as a repair writes it. It could never have passed, since the audit
also reports that no client signed the test's transactions. It now allows only that finding.
