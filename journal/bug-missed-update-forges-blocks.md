# A peer that had missed an update still accepted forged blocks

**Found by.** The model that [added confirmations](bug-old-threshold-forges-blocks.md) left it open. A tester, also a model,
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

**What no protocol can fix.** Suppose that the liars hold enough keys of the configuration that a peer knows, and that every node which
knows a later one is unreachable. The peer then receives the same messages as in a run without the update, in which those nodes have
crashed and the signers are correct. It must commit in the second run, so it commits in the first. More signatures per block only raise
"enough" from f + 1 to 2f + 1. Asking members about each block narrows the case, at a round trip per block, and stops the
ledger while they are down; we do neither. So the case also includes a running peer from which the liars withhold the update
while they keep it fed. Once it hears a correct node, the current orderers' header exposes the fork.
`SynchronizerTest.peerThatCannotLearnTheUpdateRefusesABlockOfTheFormerOrderers` is the expected failure.

**Cost.** One round of requests before that first block. It ends once ready peers of over a third of the members report no update,
and otherwise takes up to 4 s if a node hangs. Blocks that orderers confirm are downloaded from each of them, and those on the
hash chain three times.

**Test.** `BlockConfirmerTest` and `SynchronizerTest.peerThatMissedTheUpdateRefusesABlockOfTheFormerOrderers`.
