# Continuing from the peers ignored running peers that had been restarted

**Found by** a tester, which is a model, on real processes.

**Symptom.** The orderers are restored from before a configuration update, and all peers are restarted. The orderers list the peers as silent, and after
`vouch --continue-from-peers` they go on below the blocks that these peers hold.

**Cause.** An orderer verifies a head of a later configuration with the peer's updates. A peer served those only once it was ready, and a restarted peer is not ready before the orderers are.
Our tests had kept the peers running, or had no update.

**Fix.** A peer serves its updates to orderers also while it is not ready, as it does its head and its blocks. Clients still get them only from a ready peer.

A second tester forked the chain with peers of 0.4.0, which still refuse. The orderer now uses its own `updates.bin` when the peer gives no updates. Only the simulator has repeated that case since.

**Test.** `PeerNodeTest.peerThatWaitsForTheOrderersGivesThemTheUpdatesBehindItsHead`, `RestartScenarioTest.restoredOrderersVerifyThePeersHeadsWithTheirOwnUpdates`.
