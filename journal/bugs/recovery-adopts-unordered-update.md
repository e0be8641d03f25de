# A recovering peer adopted an update that was never ordered

**Found by.** A tester, which is a model, by reading. Unit tests then showed it.

**Symptom.** While the other members' peers were down or not ready, one member could make a peer without a state
adopt an approved update that had never been ordered, and record it in `updates.bin`. If that update needed a later
release, the peer stopped.

**Cause.** The selection counted organizations, but had no minimum.

**Fix.** Peers send the header of each update's block. An update needs that header, as it does at a client. Since old
blocks can be offline, the word of an own peer also suffices, and so does that of over a third of the members, at least two.

**Cost.** A field in `LedgerDescription`. A peer that reaches only one other member, which lacks the block, needs a current `updates.bin`.

**Test.** `UpdateSelectorTest.ignoresAnUnorderedUpdateOfOneMemberWhileTheOthersAreDownOrNotReady` and
`unorderedUpdateForALaterReleaseDoesNotStopThePeer`.
