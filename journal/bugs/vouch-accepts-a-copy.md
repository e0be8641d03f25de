# A vouch for a restored copy forked the chain

**Found by** testers, which are models. It was a documented limit.

**Symptom.** Restored orderers wait for a peer, their markers are gone or restored too, and their operators vouch. They then replace that peer's blocks.

**Cause.** Only a later marker could contradict the operator's statement that the disk was neither restored nor replaced.

**Fix.** The [stamp](../directory-stamp.md) records that the disk is a copy until the orderer has caught up on it, and `vouch` refuses it. `--continue-from-peers`
still works, because there the operator states that the absent nodes' blocks are to be given up.

**Cost.** A directory that was merely moved to another disk is refused too.

**What stays.** A false vouch for a snapshot or an empty disk, which look like an intact disk and a new network.

**Test.** `RestoredMarkersScenarioTest.copyRefusesAVouchAtEveryStartUntilItHasCaughtUp`. `snapshotRefusesAVouch` is expected to fail.
