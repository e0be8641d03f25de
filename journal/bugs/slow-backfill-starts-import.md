# A snapshot at peak load started an import of the whole state

**Found by** a model, in a run on the reference setup.

**Symptom.** A history peer that caught up by a snapshot began to import 44 million keys, although the backfill was about to return the skipped blocks.

**Cause.** The history guessed from a timeout of 5 s whether missing blocks would return. Under load, the backfill takes longer than that for one segment.

**Fix.** The history asks the block manifest whether a backfill is pending. It then imports only if no segment has arrived for 2 minutes, or the gap is over 50,000 blocks.

**Cost.** If the backfill has no source, that peer's current reports return 2 minutes later.

**Test.** `HistoryRecoveryTest.storeWaitsForASlowBackfillInsteadOfImporting`.
