# A peer that had missed an update still accepted forged blocks

**Found by.** The model that [added confirmations](old-threshold-forges-blocks.md) left it open. A tester, also a model,
ran it on real processes.

**Symptom.** After growth from 4 to 7 orderers, two liars gave a peer another block 1 if its `updates.bin` was stale, or if all
peers had been emptied.

**Cause.** The peer did not know that the orderers had changed. And peers below a height counted as confirming any block there.

**Fix.**
- Before its first block after a start, or after 10 s without a block or readiness, a peer asks peers and orderers for updates.
  Orderers now answer `DescribeLedger` with the next update and its header.
- A lagging peer confirms nothing. Instead, f + 1 current orderers can report the hash. If they have pruned the block, the peer
  follows the hash chain down from their first one, through any node's copy.

**Rejected.** Only dropping the lagging peers' votes stops a network whose peers all lag, or in which one member has the only copy.
A threshold of 2f + 1 signatures covers growth from 4 to 7, but not from 1, and no replaced key.

**Left open.** A peer that reached no node with the update still accepted the forgery, until headers got
[a quorum of signatures](liars-of-a-later-set-sign-headers.md).

**Cost.** One round of requests before that first block. It ends once ready peers of over a third of the members report no update,
and otherwise takes up to 4 s if a node hangs. Blocks that orderers confirm are downloaded from each of them, and those on the
hash chain three times.

**Test.** `BlockConfirmerTest` and `SynchronizerTest.peerThatMissedTheUpdateRefusesABlockOfTheFormerOrderers`.
