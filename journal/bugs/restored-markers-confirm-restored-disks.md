# Restored markers confirmed restored disks

**Found by** a tester, which is a model, on real processes under both plugins. It was a documented limit.

**Symptom.** All orderers and three of four peers return from copies of `data/`, while the intact peer is down. Height 6 had been confirmed; the next transaction committed at height 2.

**Cause.** Safety depended on an operator who deleted `data/markers`. With the markers in place, the last peer got 5 s.

**Fix.** A peer deletes its markers itself if its [stamp](../directory-stamp.md) shows a copy. After more than 10 minutes without use, which is how a snapshot
looks, an orderer waits for a silent peer for as long again.

**Cost and what stays.** See the stamp's entry.

**Tests.** `DirectoryStampTest`, `MarkerDirectoryTest`, `RestoredMarkersScenarioTest`, `RestoredNetworkTest`; `restored-nodes.pml` fails under `COPIED_PEER_CONFIRMS` and `NO_OUTAGE_WAIT`.
`recentSnapshotsWaitForThePeerWithTheirBlocks` is expected to fail.
