# A snapshot carried a peer past a fork

**Found by** a tester, which is a model. It saw the first symptom on real processes, and inferred the others by reading.

**Symptoms.** Tests reproduced all four.
1. A peer that halted during a download still installed the snapshot, and `forks` became empty.
2. A snapshot that ended before the replay reached a contradicted head was installed without a halt. A head above it was forgotten.
3. A node's heads of a second chain evicted its last head of the first.
4. A head that only the orderers of a later, learned configuration had signed did not raise `known_height`.

**Cause.** `Recovery` checked for a halt only before staging. The installation replaced the `Synchronizer`, and with it
`PendingHeads`, `KnownHead` and the alarm. Eviction assumed that a node stays on one chain.

**Fix.**
- A halt cancels the download. A halted peer discards a staged snapshot, also at a start.
- With the ledger closed, so that no further head arrives, `ForkDetector.checkSnapshot` compares the retained heads with the snapshot's
  chain, under the thresholds of a replay. Hashes come from its window, and below it from a ready peer of the own organization.
  If that peer does not answer, the snapshot is discarded.
- The new `Synchronizer` takes over the higher heads, the known head and the alarm.
- Eviction removes the head that is closest in block time to the next one, since a second chain starts after an outage.
- f + 1 signatures of the latest learned configuration raise `known_height`.

**Rejected.** Waiting for the hash of a block that is offline: any member can show an old head, and would then stop an empty peer.

**Cost.** Before an installation by a running peer, one request for updates, and one call per retained height below the window. Not measured.

**Limits.** A head whose block is offline at the organization's ready peers [needs other members](offline-block-hides-fork-from-snapshot.md). Eviction remains a heuristic, since headers
with a gap between them do not show whether they link. A restart still forgets the heads. A head of an unknown configuration cannot be verified.

**Tests,** each seen failing: `SnapshotForkTest` (except its offline case, which guards the rejected design),
`ForkDetectorTest.headsOfASecondChainDoNotEvictTheLastHeadOfTheFirst`, and
`SynchronizerTest.headOfALearnedConfigurationRaisesTheKnownHeightOnlyWithEnoughSignatures`.

**On real processes,** the tester's script passed once: both peers halted during the replay and kept their alarm. One cancelled its
download, and one discarded its staged snapshot. Symptom 2 ran only in `SnapshotForkTest`, whose peers share a process.
