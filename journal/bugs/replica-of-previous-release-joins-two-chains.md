# A replica of release 0.4.0 continued on another chain

**Found by** reading, by a model, as the rest of [an earlier fix](position-continues-on-another-chain.md).

**Cause.** That release stores no block hash, so the first session of this one adopted whatever block the ledger had at the replica's height.

**Fix.** It does store the block's time in milliseconds, and a block that replaces it is ordered after the recovery. Without a hash, the time must be that of the ledger's block, or of the next one, which
the stream of 0.4.0 could record just before its first event. The check waits for a peer that has the height. A replica that has applied no block has no time, and is still adopted.

**Cost.** That first session needs the replica's last block online, not only the next one.

**Test.** `ReplicatorTest`: `refusesADiscardedChainThatThePreviousReleaseHasWritten`, `continuesAfterThePreviousReleaseHasStoredTheNextBlocksTime`.
