# A damaged initial state was never fetched for the history

**Found by** a tester, which is a model.

**Symptom.** After a rebuild of the history, earlier reports stayed unavailable, although every other peer had the file.

**Cause.** The history only logged the damage, and the peer fetches only a missing file.

**Fix.** The history renames the file to `initial-state.bin.damaged`. **Cost:** that copy's disk space.

**Test.** `HistoryRecoveryTest.damagedInitialStateIsNeverServed`.
