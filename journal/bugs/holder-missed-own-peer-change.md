# A quorum of intact disks halts after one orderer missed a change of its own peers

**Found by** a tester, which is a model, on real processes under both plugins.

**Symptom.** Orderer H is down while its member adds or removes a peer. All nodes stop, and a bare quorum with H starts. H accepted its own disk,
but the others waited with `orderers` until the absent orderer returned or the operator vouched.

**Cause.** H confirmed its copies of their markers only if a read quorum of its own peers had markers, for each epoch since its start state.
A new peer has none, which made this a regression of [the confirmation by epoch](ended-epoch-confirms-stored-markers.md). A removed peer never answers, which is older.

**Tried, and undone.** H also confirmed them for the current epoch, if all of these held:

- The rule by which it [accepts its own disk](missed-peer-replacement.md) shows that it has not voted since the change.
- A read quorum of its current own peers has answered, none with a later marker.
- A read quorum of foreign peers covers its start state, and no own peer refutes it.

The tester's cases then resumed. A second tester found that the wait returned at the next restart, and if two orderers had each missed
a change. Storing the confirmation fixed the first of these for an addition.

A third tester then showed a fork under `raft`, in 2 of 2 runs on real processes. H misses the addition; H and another orderer are backed up;
both vote while their marker peers are down; both are restored, and every node with the new blocks stays down. Without the fix, the other orderer
waits. In 1,440 simulated schedules, an old disk was accepted in 42 with the fix and in 18 without. All 42 need a restored holder and a vote
whose marker no peer has, which rejoin.md lists as a limit, and the same fork needs no fix if the update changes no peer.

That tester advised keeping the fix for those reasons. It was undone all the same: the wait ends when one more orderer starts, while a fork
loses confirmed blocks. By the tester's argument, the reachable disks are the same in the intact and the restored case, so no rule can resume in only the first.

**Rejected, by reading.** Raising `confirmed_epoch_count` would also confirm the earlier epoch, whose last `bft` marker only the removed peer may hold.

**Tests.** `RestoreAcrossUpdateTest.holderThatWasRestoredToBeforeAMissedAdditionOfItsPeerAbstains` fails with the undone fix.

**Outcome.** Under `bft` the wait is gone, since [other members can confirm a disk](bare-quorum-waits-for-own-peers.md): `RestartScenarioTest.restartedQuorumResumesAlthough*` were expected to fail, and pass.
Under `raft` it stays. `intactHolderThatMissedTheAdditionOfItsPeerAbstainsUntilAFurtherOrdererRuns` gives the running nodes the inputs of the fork above, and shows the way out;
`marker-limits.pml` with `VOTE_MEMBERS=0` has that pair.
