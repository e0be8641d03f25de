# `bft` halted if only the moved orderer had the block that moved it

**Found by** a tester, which is a model, by reading.

**Symptom.** In a simulation with one of four orderers down, the moved orderer finalized the update, but its header signature reached nobody.
The other two requested the block at its old address, stayed `current` in the old epoch, and nothing committed.

**Cause.** They still received its statuses, and so heard a quorum. One orderer that is ahead may lie, so they did not count as lagging.
Nothing [repeated the survey of the peers](orderer-without-quorum-ignores-peers.md).

**Fix.** The survey is also repeated after 30 s in which a decided block does not become final and the head does not move.

**Rejected, without a run.** A survey whenever one orderer reports a higher block would let a single liar cause surveys in a healthy network.

**Cost.** The halt lasts about 30 s, and ends only if a peer has the block. A peer with a [discarded chain](discarded-chain-stops-orderers.md) can stop an orderer that has been stalled for that long.

**Test.** `MissedUpdateScenarioTest.orderersLearnFromThePeersTheUpdateThatMovedItsOnlyHolder`. It was not run on real processes, since it needs the loss of one particular message.
