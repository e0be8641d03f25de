# Two restored orderers confirmed each other's old disks

**Found by** a tester, which is a model, in [simulated schedules](holder-missed-own-peer-change.md); another then showed it on real processes under `raft`.

**Symptom.** Three of four members' peers are down, and the fourth member revokes an identity. Two orderers are restored from before that, and start without the fourth
member's nodes. Another transaction committed at the revocation's height. No peer was restored, and nobody vouched.

**Cause.** During a suspension only the other orderers get a vote's marker. A holder took its stored markers for current once its own peers' markers covered its disk.
Those peers had been down, so they covered an old disk too.

**Fix.** An orderer drops the others' markers if its [stamp](../directory-stamp.md) shows a copy, before it writes a new stamp. A copy also waits for every peer
until it has caught up once. [Orderers without a marker](empty-nodes-start-second-chain.md) no longer count; otherwise three copies would still have forked.

**Cost.** After an orderer's directory is moved to another disk, its first start needs the other orderers' confirmation, all peers, or `vouch --continue-from-peers`.

**What stays.** The same steps with snapshots in place of copies; see the stamp's entry.

**Tests.** `RestoredMarkersScenarioTest.cop*`; `restored-nodes.pml` fails under `COPIED_ORDERER_CONFIRMS` and `COPY_SKIPS_PEERS`.
