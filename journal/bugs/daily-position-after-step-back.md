# A daily position omitted blocks whose time had run ahead

**Found** by a tester (a model), by reading. A peer without the early blocks answered for any day after its first block's time.

**Cause.** Block time can step back, so a block that the peer lacks can belong to any day.

**Fix.** Totals always start at block 1, and wait for a missing block instead of starting above it. The peer refuses meanwhile, and the
SDK asks the next. A stored index with a later start is discarded.

Rejected on paper: dating each block by the lowest later time, since one block from clocks that are far behind would redate the whole
history; the highest time so far in snapshots, which those of 0.2.0 and offline archives lack.

**Cost.** A peer needs each block online once to serve `daily_position`. A [later fix](reports-need-whole-ledger.md) lets totals start above block 1 again.

**Test.** `ContractIndexesTest.totalsOfADayAreCompleteOrRefusedAfterAStepBack`.
