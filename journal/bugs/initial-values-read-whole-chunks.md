# The first `daily_position` after an upgrade did not end in useful time

**Found by** a tester (a model), after an upgrade from 0.2.0 with 38,000 adjustments of 60,000 opening balances.
It was caused by the fix of [forged adjustments](forged-adjustment.md).

**Cause.** The totals index looks up the initial value of each adjusted balance. Each look-up read, hashed and decoded a chunk of 1 MiB.

**Fix.** The first look-up in a chunk verifies it, and keeps the first key and the hash of each 8 KiB page. Later ones read and verify one page.
Rejected on paper: a cache of decoded chunks, which random look-ups defeat once the balances exceed it.

**Rerun** on real processes, once each, on one ledger of 1,569 blocks and a busy host. Before: 238 blocks in 150 s. After: the answer in 21 s.
The audit then passed. 0.2.0 was not timed.

**Cost.** Up to 8 MiB of heap, which covers about 350 MiB of the file. Beyond that, some look-ups read a chunk again.

**Tests.** `InitialValuesTest.laterLookupInAChunkReadsAndVerifiesOnlyItsPage`, which failed before, and `findsEveryStoredKeyAndNoOther`.
