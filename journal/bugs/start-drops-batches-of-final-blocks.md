# A start dropped batches that final blocks needed

Found by a model that reviewed a fix. It read the fix in
[start-loads-all-batches.md](start-loads-all-batches.md). In a test, no orderer could rebuild a final
block after a power loss of all.

**Cause.** Every start loaded only each lane's budget. The batches of final blocks whose headers are not
durable yet come on top of that, and a slow disk makes them many.

**Fix.** A start with a header applies the lanes' budgets only beyond a third of the heap. No limit at all
would bring the crash back after damage to an early header. Each batch now also counts with its index entry.

**Cost.** Beyond that third, such blocks must still come from another orderer or a peer.

**Test.** `IntactDiskRestartTest.finalBlocksAreRebuiltAlthoughTheirBatchesExceedTheLaneBudget`. Its first
versions passed without the fix, because some orderer lacked the later batch.
