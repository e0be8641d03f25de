# One member's claim discarded an intact state

**Found by.** A tester, which is a model, by reading.

**Symptom.** A peer whose block disk was absent replaced its state as soon as any peer claimed to hold the blocks.

**Cause.** The check for another copy accepted one answer, which proves nothing.

**Fix.** It needs a peer of the own organization, or peers of more than a third of the members.

**Cost.** With fewer, the peer waits for them, for its disk or for its operator, and says so.

**Test.** `HistoryRecoveryTest.stateWithoutItsLogIsKeptWhileOnlyOneOtherMemberClaimsTheBlocks`.
