# An enforcement conflicted with the payments of a tendered account

**Found** by a tester (a model): at 322 withdrawals a second, two calls ended in a conflict.

**Cause.** A read without a change waited for its turn, but got no claim, so the deltas resumed at once and could overtake it.

**Fix.** It claims a key that takes deltas, as an update does. Those pause for half a commit time.

**Tests.** `KeyClaimsTest.readWithoutAChangeHoldsItsTurnAmongDeltas`. `floodOfOrderedRivalReadsDelaysADeltaByFewBlocks` refutes a
related lead: under a flood of another member's rejected calls, a delta waits for at most seven blocks.
