# A flipped bit in an obsolete record halted a single orderer

A tester (a model) damaged the first record of the `bft` write-ahead log. The orderer changed views without end.

**Cause.** The later records were dropped with the lock. Each view then started from the origin, and votes that far below
the last decision were ignored.

**Fix.** The log [skips the damaged record](damaged-payload-log.md). Votes for a view's base now count at any distance,
so a lost lock does not halt either. It costs nothing.

**Test.** `RestartScenarioTest.singleOrdererContinuesAfterAFlippedBit`.
