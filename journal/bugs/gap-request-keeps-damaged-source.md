# A catch-up across pruned blocks kept asking a source whose first block was damaged

**Found by** a tester, which is a model, by reading.

**Symptom.** With one of four `bft` orderers down and no reachable peer, an emptied orderer stayed at height 0, although another orderer could serve all of its retained blocks.

**Cause.** `requestAcrossGap` needs f + 1 idle sources, and chose the one with the lowest first height. During that source's backoff too few were idle, and afterwards it was chosen again.

**Fix.** Sources whose last request failed come last, and are asked in turn. The number of sources, the signatures and the witnesses are unchanged.
A liar gains nothing: it could already report the lowest first height, and then answer with a later block.

**Cost.** After one timeout, the orderer may skip blocks that only the failed source retains.

**Test.** `BlockRepairTest.catchUpAcrossAGapLeavesASourceWhoseFirstBlockIsDamaged`.
On real processes, the orderer was at height 0 after 60 s without the fix, and caught up in 5 s with it, in one run each.
