# `replicate --from-height` failed at a lagging peer

**Found by** reading, by a model.

**Cause.** The height of the first ready peer was taken for the ledger's.

**Fix.** Before it refuses the height, the command asks all of its member's peers.

**Test.** `ReplicatorTest.startsAtAHeightThatOnlyTheFirstPeerLacks`.
