# A peer was ready on a second chain

**Found by.** A tester, which is a model.

**Symptom.** After orderers returned from a backup, a stopped peer committed their second chain. It was ready
at height 7 while it knew of 41, and called a confirmed deposit never applied.

**Cause.** Readiness took its target from the orderers alone, and the fork alarm stopped nothing.

**Fix.** The target includes every known final header, and a start first asks up to six peers. A conflicting
header with f + 1 signatures of current orderers halts the peer, and `data/halt` keeps it halted.

**Attempts.** The first design halted on a header that is final under any configuration. Then the single
orderer of a young network, or retired keys, could stop every peer years later, so such a header only raises
the alarm. For the same reason a known height lapses when its signers are retired.

**Cost.** A fork stops the peers of both chains until the operators act. A start waits up to 5 s for a paused
peer. Under `raft` one signature is final, so one lying orderer can halt the peers, as it can fork them.

**Test.** `SynchronizerTest.peerIsNeverReadyBelowTheHeadOfARunningPeer` and
`forkHaltsThePeerAlsoAfterARestart`.
