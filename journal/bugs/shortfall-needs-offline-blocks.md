# A shortfall at an earlier height was slow, or needed offline blocks

**Found** by a tester (a model), on real processes. A restarted peer refused `holdings` two blocks below its head, because an unrelated receipt from an offline segment had changed since.

**Cause.** Whether a write changed a sum depends on the value that it replaced, which was read from its block.

**Fix.** `InvariantMonitor` compares each new block with a snapshot in the background, and stores the heights that changed no sum. The rollback skips them.

**Cost.** Up to a tenth of a core on every peer, and a snapshot that is up to 10 s old. The effect on throughput was not measured.

**Open.** A block that the monitor missed is read as before (`sumBelowAnUnmonitoredBlockNeedsNoOfflineBlock`, expected to fail). Once it is missed, no right answer is possible: the replaced value is only in the offline block. For blocks of an earlier release or a snapshot that cannot be avoided. Checking on the commit path would cover overload and crashes; it was not tried.

**A second review** (a model; on paper) found no fix for that test. Take two ledgers whose offline block 1 gives the record different quantities. Their
state, their online blocks and their indexes are equal but for hashes, and their sums at height 2 differ. An answer would be a guess, and a
forger chooses when it is wrong. The `receipt` report at that height needs the same block. The peer refuses with `UNAVAILABLE`, so the SDK asks the member's other peers.
Validators read no values, so a check on the commit path would add one state read for each changed receipt, and still not cover earlier releases and snapshots.

**Tests.** `ForgedHistoryTest.sumAtAnOnlineHeightNeedsNoOfflineBlock`, `monitorHidesNoChangeOfASum`.

**A third review** (a model; by reading) agrees, and changed no code. In the test, the replaced value of `open/1` is only in block 1, and could have counted towards either sum.
The one right source is another member's copy of that block. Reports cannot fetch blocks, and that was not built.

**A fourth review** (a model; of the test and this entry) changed no code. An answer without the shortfall would end the refusal, but a
program could take the missing field for no shortfall.
