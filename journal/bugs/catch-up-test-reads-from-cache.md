# `CatchUpTest` read its damaged block from a cache

**Found by** one of two full runs of the tests. Its logs were lost, and a model found the cause.

**Symptom.** The test damaged archived block 1, read it correctly, and waited in vain for the log line of the repair.

**Cause.** The test was wrong. A peer serves its last blocks from a cache of 1/64 of its heap, which here holds about 1,800 blocks.
If the earlier steps end before that height, the single read never reaches the disk. The scrub had passed block 1 at the start, and next does so an hour later.
With a heap of 680 MiB instead of 307 MiB, the unchanged test failed in the same way, and the peer logged no damage. Wrong guess: that the repair had found a local copy.

**Fix.** The test repeats the read until the repair is logged. Every answer must now be the right block, where a wrong one had only caused another try. It passes with both heaps.

**A bug beside it.** The scrub starts at a random height, and ended a pass only at the current head. While blocks arrive faster than 64 a second or 1 MiB/s,
it never got there, and so never read the blocks below its start. A pass now ends at the height that the log had when the pass began.

**Test.** `MaintenanceLoopTest.scrubReachesOldBlocksWhileNewOnesArriveFasterThanItReads`.
