# A paused sibling stalled the snapshot check

**Found by** a tester, which is a model, on real processes. It is a regression of [this fix](snapshot-skips-shown-heads.md), and was never released.

**Symptom.** A peer stayed in `installing_snapshot`, with its ledger closed, for all 60 s of a sibling's pause, although another sibling was ready.

**Cause.** `SnapshotChain` asked the holders in the same order for each pending height, and waited 30 s for the paused one each time.

**Fix.** It asks the source of the last hash for 2 s, and then all holders in parallel. The first one to answer becomes the source.
If none answers in 30 s, the snapshot is discarded, as before.

**Rejected, by argument.** A deadline that discards the snapshot: one member could show enough heads to exceed it. Always asking in
parallel: cancelled calls hold the organization's request permits at a busy sibling.

**Cost.** One call to each holder for the first height, and after each failure. The check still makes one call per pending height.

**Test.** `SnapshotChainTest.siblingThatStopsAnsweringIsNotAskedAtEveryHeight`, seen failing with 39 calls to the failed sibling.
In one round of the tester's script, the installation took 3.4 s, and the peer was ready after 20 s, with the sibling still paused.
