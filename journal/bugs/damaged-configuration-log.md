# A flipped bit made an orderer delete all headers

A tester (a model) flipped one bit in `configurations/` of a single orderer, which then signed a second block 1.

**Cause.** The log was cut at the damage, the headers no longer matched its epoch and were deleted, and the orderer trusted the rest.
A missing payload or configuration log had the same effect.

**Fix.** Whatever a recovery drops is first copied to `*.displaced`, also Ratis's segments, and the `bft` decision log is no longer
reset when the blocks fall behind it. The orderer then [fetches the blocks](restored-orderers-fork.md) from orderers or peers.
Stopping at any damage would have been simpler, but would have ended the self-repair.

**Cost.** The copies stay until the operator deletes them, or the epoch ends.

**Tests.** `RecoveryTest.recoveryKeepsACopyOfTheHeadersThatItDrops`, `SegmentRepairTest.entriesAfterADamagedOneAreKept`,
`RestartScenarioTest.singleOrdererContinuesAfterAFlippedBit`.
