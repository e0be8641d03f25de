# A failed restore left a backup's damaged `updates.bin`

**Found by** a tester, which is a model. After one flipped bit in that file, a restore to a new machine failed and named the peer's copy.
The restore of an intact backup then failed too.

**Cause.** A restore copies only the network files that the peer lacks, and kept them when their verification failed.

**Fix.** It removes those copies, and the message names the backup.

**Test.** `BackupVerificationTest.failedRestoreLeavesNoDamagedUpdatesFile`.

**Open, not attempted.** The audit passes such a backup, and one with a damaged `backup-organization`:
`StoredCopiesTest.backupWithDamagedNetworkFilesFails` is expected to fail.
