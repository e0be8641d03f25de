# Suspension records halted intact quorums

Testers (models) found that a quorum with intact disks did not resume after one orderer had missed an update, had rejoined
before its peers answered, or had been down when another's suspension ended.

**Cause.** A record only said "votes without markers", so it needed an explicit end, which an absent orderer missed. And an orderer
discarded all records once its own state had moved on, since it could no longer check its disk.

**Fix.** The other orderers are now a third group of ordinary marker holders. A marker only rises and an intact disk covers it, so
nothing has to end. `MarkerReader` reads each holder before the first write, so the disk can be confirmed at any later time.
Removing the fallback would have stopped ordering without peers, and numbered suspensions need a counter that survives a restore.

**Cost.** During a suspension each vote waits for a wide-area round trip. The messages and the file changed; orderers of 0.2.0
and later ones hold no markers for each other. An orderer that votes and restarts before its peers have ever answered still
abstains for one that is down throughout.

**Tests.** `RestartScenarioTest.quorumResumes*`, `SuspensionRecordTest`, `restart-markers.pml`.
