# The halt after a missed addition of an own peer returned at the next restart

**Found by** a tester, which is a model, on real processes under both plugins.

**Symptom.** Orderer H misses the addition of an own peer, and a bare quorum with H resumes. After the next stop, a bare quorum with H
and the orderer that had been absent waited with `orderers`.

**Cause.** The [confirmation for a missed epoch](bug-holder-missed-own-peer-change.md) was only in memory. The count of confirmed epochs stopped before it,
so H's catch-up never confirmed the absent orderer's entry durably. At the next start, H's own votes refuted that entry's start state.

**Fix.** The count passes the current epoch if that same rule shows no earlier vote in it. Every earlier epoch still needs the confirmation by its own peers.

**Cost.** No format or message changes. No model covers the rule, and no tester has checked this fix.

**Test.** `RestartScenarioTest.anotherQuorumResumesAfterAnOrdererMissedTheAdditionOfAnOwnPeer`, seen failing. On real processes, in one run each,
the tester's case passed under both plugins, and two cases with old disks still waited under `raft`.

**Open.** Both cases only wait, until a further orderer starts.

- After a missed *removal* of a peer that is then stopped, the count stays 0. With this fix, the second restart still waited on real processes.
  Passing the earlier epoch would confirm it without the peer that may hold its last marker.
  `RestartScenarioTest.anotherQuorumResumesAfterAnOrdererMissedTheRemovalOfItsPeers` is expected to fail.
- Under `raft`, the tester showed a wait after two orderers each missed an addition, and a third update followed. By reading, `missed_epoch` confirms
  the current epoch, while `OwnPeerChange.isMissed` needs that of the change. A range of epochs would change the message, and was not tried.
  Only the `bft` form of this wait has a test.
