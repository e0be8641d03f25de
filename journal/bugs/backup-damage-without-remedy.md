# Backups that were refused, or called damaged, without a remedy

Testers, which are models, listed these as leads. Each test is in `BackupVerificationTest`, and failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The audit advised deleting a later member's intact `genesis.approval`. | Without `updates.bin` it knew only the keys of the genesis. | It reads the updates from the blocks, as `restore` does. That is one more read of the log, only in this case. | `auditTakesMissingUpdatesFromTheBlocks` |
| A flipped version bit in the last segment, or a damaged marker, failed `backup` and `restore`. | Both looked like a later release. | The marker's name states the format, so file headers are rewritten. The manifest stands in for the marker's height. | `damageOutsideTheBlocksPreventsNeitherRestoreNorUpdate` |
| One damaged block needed a whole new backup. | An update could only append. | It uses the peer's `LogRepairer`. | `updateRepairsADamagedOrDeletedSegment` |
| A failed restore left an `updates.bin` with only the first updates. | It was written before the blocks were verified. | The verification yields it. | `failedRestoreLeavesNoPartialUpdatesFile` |
| `backup` called a peer that rebuilds its reference index not ready. | It got the answer that is meant for a sibling. | A backup needs only a current ledger. | `peerThatLacksReferencesStillUpdatesItsBackup` |

A deleted archive looks like an offline one, and no record can tell them apart. The documented remedy was to empty the peer. An empty
`data/backfill` now does it (`BlockManifestTest.emptyBackfillFileRequestsTheOfflineBlocks`, and the simulation).

`restore` now proceeds without its shared lock where the file system refuses locks. That change has no automated test.

**Remains.** A damaged block in the last segment of a backup that 0.4.0 has never updated still needs a new backup, as the error says.
