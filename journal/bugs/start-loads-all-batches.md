# An orderer ran out of memory at every start

A tester (a model) killed an orderer just after it had skipped pruned blocks.

**Cause.** Without a header, every retained batch counted as undecided and was loaded. A lost header log did the same.

**Fix.** A start loads only the latest batches of each lane, up to the budget that bounds a lane anyway. Blocks of older batches are
fetched instead of rebuilt.

**Test.** `RecoveryTest.startWithoutHeadersLoadsOnlyTheBudgetOfEachLane`.
