# Continuing from the peers ignored running peers that had been restarted

**Found by** a tester, which is a model, on real processes.

**Symptom.** The orderers are restored from before a configuration update, and all peers are restarted. The orderers list the peers as silent, and after
`vouch --continue-from-peers` they go on below the blocks that these peers hold.

**Cause.** An orderer verifies a head of a later configuration with the peer's updates. A peer served those only once it was ready, and a restarted peer is not ready before the orderers are.
Our tests had kept the peers running, or had no update.

**Fix.** A peer serves its updates to orderers also while it is not ready, as it does its head and its blocks. Clients still get them only from a ready peer.

A second tester forked the chain with peers of 0.4.0, which still refuse. The orderer now uses its own `updates.bin` when the peer gives no updates.

That left a restored `updates.bin`: the orderer could not verify the head, and so took the running peer for a silent one. Now such a peer counts as ahead. The orderer fetches
its blocks, which contain the updates, and a vouch for the peers waits for them. The head also binds the orderer at once if more than f of the known orderers have signed it.

On real processes with peers of 0.4.0, three `raft` orderers became current at height 1 of 7 before these two fixes, with or without the update in their `updates.bin`. After them, the run without it continued at height 8,
and so did one under `bft` with current peers.

An unsigned head can be invented. So intact disks wait for it only until its blocks have been overdue for 15 s. After `--continue-from-peers` the wait has no limit,
because a correct peer can have those blocks offline; the operator must disconnect a peer that lies.

**Test.** `PeerNodeTest.peerThatWaitsForTheOrderersGivesThemTheUpdatesBehindItsHead`, `RestartScenarioTest.restoredOrderersVerifyThePeersHeadsWithTheirOwnUpdates`.
Seen failing before the last fix: `restoredOrderersTakeUnknownUpdatesFromThePeersBlocks`, with a second decision, and the two tests after it. `restored-orderers.pml` fails under `UNVERIFIED_HEAD_IS_SILENCE`.
