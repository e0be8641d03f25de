# A returning site's peers streamed from each other

**Found by.** A tester, which is a model.

**Symptom.** Both stayed at height 1, each with the other as its source.

**Cause.** Orderers that had pruned the blocks won every lead, refused the stream, and reset the leads of the
peers that held them.

**Fix.** A node that has pruned the next block has no lead. While it is ahead of a stalled source, the peer
tries the next source.

**Cost.** None.

**Test.** `SynchronizerTest.peerLeavesAStalledSourceForAPeerThatHoldsPrunedBlocks`.
