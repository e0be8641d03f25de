# Empty nodes started a second chain while the intact peer was down

**Found by** reading, as the case that [an earlier fix](abstaining-holders-accept-old-disk.md) left. A tester, which is a model, then showed it on real processes.

**Symptom.** All orderers and three of four peers boot without their volumes. Height 6 had been confirmed; the next transaction committed at height 1.

**Cause.** While no running node showed a block, holders without a marker counted as confirming the disk, and the last peer got 5 s.
We had called this unfixable, because it looks like a new network. It does, but a new network need not start without a peer.

**Fix.** Only markers that cover the disk, or a vouch, let an orderer go on without a peer.

I first meant to remove only its case for a new network. `restored-nodes.pml` showed that the other case forks too: it counted *orderers* without a marker, although after a
suspension only they held one (`ORDERERS_WITHOUT_MARKERS_COUNT`).

Removing `DiskCheck.isUnrefuted` altogether made `FailoverTest.resumesAfterAPowerLossWithoutTwoOrderers` fail, at 15.9 s in place of 13.8 s: the orderers fetched the peers' blocks
only after their confirmations. An unrefuted disk now still starts that fetch and the wait for the last peers, but no longer ends the wait.

**Cost.** A network's first block waits for every peer of the genesis; founders whose peer is missing can vouch. A restart of all orderers with a
silent peer needs confirmed markers at the other orderers too, as a restart of a quorum always did.

**Tests.** `RestartScenarioTest.emptyNodesStartNoSecondChainWithoutTheLastPeer` and `orderersWithoutMarkersDoNotReplaceASilentPeer`; the model's `NEW_NETWORK_SKIPS_PEERS`.
