# A peer that shows the longer, discarded chain stops starting orderers

**Found by** a tester, which is a model.

**Symptom.** After the members had resolved a fork for the shorter chain, a peer with the other one kept starting orderers waiting with `peer_blocks`.

**Cause.** The discarded headers keep their signatures, and an orderer signs nothing below a final header that a peer shows.

**A failed attempt** let `vouch --continue-from-peers` drop a head that only one peer showed, if its blocks had not arrived after 12 s.
The bug's test then passed. But restored orderers also stopped waiting for the only peer with their own final blocks, which could not serve them yet,
and were ready to sign a second chain. In both cases an orderer sees a valid header above its own head, from one running peer, and no block. So no rule
on these inputs passes both tests, and the attempt was reverted.

**Fix.** A further input: the operators write the kept height and a time into `discarded-chain`. A head or an announcement above that height and from before that time is ignored.
The time keeps the later blocks of the kept chain protected, also at one slow peer.

A height that is too low would hide every peer's head from an emptied orderer. So an orderer votes only once it holds that height, which it then cannot fetch, and one with a higher block from before that time does not start.

**A wrong assumption.** I took every later block of the kept chain to have a later time. A tester, which is a model, showed that an update before rules version 5 repeats the previous block's, and all orderers then refused to start.
A value from before the stop can be decided after it too. So a disk is checked only at its first start with the record, such an update never counts as discarded, and a peer with a discarded head counts as silent, not as empty.
Restored orderers then replace such a block only after a vouch while they list its running peers.
A second tester found that an emptied orderer of an upgraded network took every update for one of the genesis's rules, and fetched the discarded chain. It now finds the activation in its `updates.bin` (`emptiedOrderersOfAnUpgradedNetwork*`).

**Rejected.** Taking the time at the first start, as a peer's `halt-resolution` does: an orderer that returns a day later would ignore a day of the kept chain.

**Cost.** A step in the procedure. Without it, the orderers wait as before.

**Tests.** `DiscardedChainScenarioTest`, whose first case was expected to fail without the record; `DiscardedChainTest`; `discarded-chain.pml`.
`continuationKeepsTheBlocksOfARunningPeerThatCannotServeThemYet` fails under the first attempt.
