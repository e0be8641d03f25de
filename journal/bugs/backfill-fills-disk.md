# A backfill filled the disk

**Found by.** A tester, which is a model.

**Symptom.** After a snapshot, an archiving peer fetched all its offline blocks into `data/blocks`, and
stopped.

**Cause.** Every backfill ran to height 1, and archiving waited for it.

**Fix.** The backfill ends at the first height before the gap. Archiving comes first, and the backfill pauses
on a nearly full disk.

**Cost.** The `backfill` file has a second, optional field.

**Test.** `HistoryRecoveryTest.backfillLeavesOfflineSegmentsOffline`.
