# Two of seven orderers forged a block of an earlier configuration

**Found by.** A tester, which is a model.

**Symptom.** A `bft` network had grown from 4 to 7 orderers. Two of the first four then signed another block 1, and an
emptied peer committed it.

**Cause.** A replay verifies each block under the configuration of its height. Liars that today's configuration
tolerates, or retired keys, can reach that threshold.

**Fix.** A block that too few of the latest known orderers have signed needs the word of other peers. They return up to
16,384 hashes per request.

**Rejected.** Linking each block to a current header needs all later headers before the first commit. Counting only
peers that hold the block would stop a network whose peers all lag behind an update. My first version also counted
peers whose copy is offline, which let one liar confirm any archived block.

This left [peers that lag or missed the update](missed-update-forges-blocks.md) exposed, and added
[a wait](replay-waits-for-other-peers.md).

**Cost.** A field in `BlockSummaryList`. During such a replay up to 22 peers of 14 members read those blocks.

**Test.** `SynchronizerTest.toleratedLiarCannotForgeABlockOfAnEarlierConfiguration` and `StripedReplayTest`.
