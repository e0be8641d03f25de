# Orderers ignored a discarded chain that all peers had committed

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a restore, the operators record [`discarded-chain`](discarded-chain-stops-orderers.md) for an absent peer's blocks. If it returned before the next block, the other peers fetched its blocks,
and the orderers signed second ones at those heights. If it returned later, all peers halted at its header.

**Cause.** The record binds only orderers. Peers need `halt-resolution`, which the procedure for a fork demands, but that for a restore did not.

**Fix.** The procedure creates both files. If the peers' files are missing all the same, an orderer at the kept height watches their heads, and drops the record once most members have committed the discarded chain.

**What stays.** Without `halt-resolution`, peers still halt at a discarded header that contradicts their blocks, or at a block that is ordered while they fetch that chain. An orderer that returns with the discarded chain
stops the network, so the manual no longer offers the record for it. Sending the record from the orderers to the peers would save the second file, and was not tried.

**Tests.** `RestartScenarioTest.orderersAdoptADiscardedChainOnlyOnceMostMembersHaveCommittedIt`; `discarded-chain.pml` fails under `IGNORE_ADOPTION`.

`returningOrdererSuppliesNoDiscardedBlock` shows the returning orderer, and is expected to fail. The next attempt is that `BlockFetcher` consults the record too, after a change of the model.

A second tester found that a peer which returns before the kept chain's next block is `ready` on the discarded chain, since it is above all orderers. Its member's gateway read an account of that chain, and then waited for that height.
That is open, and has no test of its own. The record would have to reach the returning peer before it serves.
