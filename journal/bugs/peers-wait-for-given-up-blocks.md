# Peers waited for blocks that a vouch had given up

**Found by** a tester, which is a model.

**Symptom.** A peer had seen the signed head of an orderer that could not supply its blocks, and was then lost. After
`vouch --continue-from-peers` for the others, the peer stayed not ready until its restart.

**Cause.** A peer is not ready below a header that is proven final (`KnownHead`), and it does not learn of a vouch.

It also [halted](earlier-head-is-not-compared.md) when the new chain contradicted that header.

**Rejected.** Dropping a final header because a quorum of orderers shows less would answer from a restored orderer's [second chain](restored-orderers-fork.md).
Reporting the vouch was first rejected too, since the waiting peer is the only sign that a final block was given up. But the operator has decided by then, and a logged error is as good a sign.

**Fix.** An orderer reports the age of its vouch in `GetHead`. Once so many do that one is correct, a peer forgets the heads that no node has shown since, as its restart would, and logs the highest.
An age needs no common clock. The first new block can arrive before the peer's next poll, so it asks all orderers before it halts on a pending head.

**Cost.** A field in `HeadResponse`. A halt on such a head comes one round of requests later, up to 5 s, in which the peer commits nothing.

**Limit.** The orderers keep the vouch in memory. A peer that was cut off from the vouch until their restart still needs its own, as `absent_blocks` says.

**Tests.** `SynchronizerTest.peerContinuesAfterAVouchHasGivenUpAKnownHead` and `headThatNoVouchHasGivenUpStillHaltsThePeer`, and on real processes `OrdererFaultTest.peerThatKnowsOf*`.
