# A damaged initial state was never fetched for the history

**Found by** a tester, which is a model.

**Symptom.** After a rebuild of the history, earlier reports stayed unavailable, although every other peer had the file.

**Cause.** The history only logged the damage, and the peer fetches only a missing file.

**Fix.** The history renames the file to `initial-state.bin.damaged`. **Cost:** that copy's disk space.

The first version recognized the damaged file by its modification time alone. Its test failed once under load, when the replacement had the same millisecond. The inode now counts too,
and a contract that finds the damage late leaves the replacement alone.

**Test.** `HistoryRecoveryTest.damagedInitialStateIsNeverServed`.
