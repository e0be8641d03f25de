# A backup of 0.4.0 that replaced the files right after a stop passed for the original

**Found by** a tester, which is a model, by reading. A simulation then showed it.

**Symptom.** `rsync` without `-t` or `--delete` writes new files, and leaves the [stamp](../directory-stamp.md). Within 60 s of the stop, restored orderers confirmed each other's disks, and went on without the peer that had later blocks.

**Cause.** Only the time of `disk_probe` [showed](backups-of-the-previous-release-pass-for-originals.md) that 0.4.0 had written the files, and `rsync --checksum` does not even replace that file.

**Fix.** `orderer_markers` ends with a byte that 0.4.0 ignores and does not write. Without it, a stamped directory is a copy, unless the probe shows that 0.4.0 has run since.

**Rejected.** Comparing creation times with the stamp's: a clock that steps back would make an original look like a copy.

**The wait that it adds.** A rollback to 0.4.0 for about 10 s or less looks like a copy at the next upgrade.

**Tests.** `RestoredMarkersScenarioTest`: `backupWhoseNewFilesReplaceAllButTheStampIsACopy`, and `shortRunOfAReleaseWithoutStampsIsNoCopy` for the cost.
