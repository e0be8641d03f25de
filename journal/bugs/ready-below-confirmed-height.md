# A vouched `raft` orderer was ready below a confirmed block

A tester (a model) saw this once.

**Cause.** Any decision of a term above its own counted as proof that it had caught up, also an old one from a fetched block.

**Fix.** It must also reach the log ends that the rest of a quorum reports after its start, and the peers' heads. That costs one round trip.

**Test.** `RaftConformanceTest.vouchedOrdererCompletesItsRejoinOnlyWithEveryEarlierDecision`.
