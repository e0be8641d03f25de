# A postponed load made the replica post a wrong change

**Found by** a tester, which is a model, on real processes. It was new since 0.4.0.

**Symptom.** No peer served the state at `--from-height` for 30 s. The replica then posted +999,400 for an adjustment of -600, and omitted another posting, for good.

**Cause.** The fix for an upgrade with offline blocks postponed any load but that of height 0, and applied blocks to empty tables. An addition then created its row with the delta as its sum, which a later write trusted.

**Fix.** A first load waits for its height. During a later one, an addition creates no row that has yet to be loaded.

**Cost.** A new replica waits for good if no history ever has its start height. Start another database from a later height.

**Tests.** `ReplicatorTest.firstLoadWaitsForTheStateAtItsStartHeight` and `additionToARowThatHasYetToBeLoadedIsNotTakenForItsSum`. Both failed before the fix.
