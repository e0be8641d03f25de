# A peer that shows the longer, discarded chain stops starting orderers

**Found by** a tester, which is a model.

**Symptom.** After the members had resolved a fork for the shorter chain, a peer with the other one kept starting orderers waiting with `peer_blocks`.

**Cause.** The discarded headers keep their signatures, and an orderer signs nothing below a final header that a peer shows.

**Open. A failed attempt** let `vouch --continue-from-peers` drop a head that only one peer showed, if its blocks had not arrived after 12 s.
The bug's test then passed. But restored orderers also stopped waiting for the only peer with their own final blocks, which could not serve them yet,
and were ready to sign a second chain. In both cases an orderer sees a valid header above its own head, from one running peer, and no block. So no rule
on these inputs passes both tests, and the attempt was reverted.

**Not tried.** A further input: the operators name the kept block, or enough members report their `halt-resolution`. That changes the protocol, and must
still protect a kept block that only one slow peer holds. A header that is higher but older than the orderer's head proves a fork, but not which chain the members keep.

**Tests.** `RestartScenarioTest.orderersContinueTheKeptChainAlthoughAPeerShowsTheDiscardedOne` is expected to fail.
`continuationKeepsTheBlocksOfARunningPeerThatCannotServeThemYet` fails under the attempt.
