# An audit summary hid damaged copies

Found by a tester (a model). A backup without its blocks, or a peer with a damaged `initial-state.bin`, failed
its own audit, but passed when another host audited its summary.

**Cause.** Those checks ran only for local peers. A summary covered only the blocks that were present.

**Fix.** Writing a summary runs both checks, compares the copies of the genesis, and records their failures.

**Cost.** It reads each peer's initial state once. The format is unchanged.

**Test.** `StoredCopiesTest.backupBelowItsRecordedHeightFails`, `FileFuzzTest.summaryReportsEveryMutationOfTheInitialState`.
