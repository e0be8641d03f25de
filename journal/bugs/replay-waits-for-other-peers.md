# After a change of orderers, a peer no longer caught up from the orderers alone

**Found by.** A tester, which is a model, in a check of [the confirmation of old blocks](old-threshold-forges-blocks.md).

**Symptom.** All seven orderers ran and held every block, and the other peers were down. An emptied peer stayed at height 0.

**Cause.** Only peers could confirm a block of the former orderers.

**Fix.** [Current orderers confirm it too](missed-update-forges-blocks.md).

**Test.** `BlockConfirmerTest.orderersConfirmBlocksWhileOnlyALyingPeerRuns`.
