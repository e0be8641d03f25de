# A lagging orderer that was not restarted never fetched from the peers

**Found by** a tester, which is a model, on real processes.

**Symptom.** A resumed `bft` orderer needed a block that one orderer had pruned and that was damaged at another. The fourth was down.
It stayed `catching_up` below that block, although all peers held it. In the tester's run nothing committed for 75 s; in the reruns, commits went on.

**Cause.** It knew only the peers' heights from its own start. The survey was repeated only during a wait, and `peer_blocks` depended on that stale survey.

**Fix.** The survey is also repeated after 30 s in which the orderer lags and its head does not move. In the same scenario it caught up 42 s after it was resumed.

**Cost.** One question to each peer per 30 s of such a stall. A peer that [shows a discarded chain](discarded-chain-stops-orderers.md) can then stop this orderer too.

**Test.** `IsolationScenarioTest.reconnectedOrdererFetchesFromThePeersWhatNoOrdererSupplies`.
