# `restore` called an intact backup damaged if `backup` updated it meanwhile

**Found by** a tester (a model), by reading. Reproduced on real processes: `restore` was paused after its first segment, and `backup` added two blocks.
The restore then failed with "the backup's last segment is damaged". No data was lost, but an operator could have discarded that backup.

**Cause.** Only `backup` locked the backup's directory, so `restore` copied files from before and after the update.

**Fix.** `restore` holds a shared lock on the same file, and the command that comes second is refused. An exclusive lock would
need a write, and a backup can be on a read-only medium. A copy without `node.pid` is restored without a lock.

**Test.** `BackupVerificationTest.restoreRefusesABackupThatIsBeingUpdated` failed before. In the paused run, `backup` is now refused and the restore succeeds.

**Cost.** A scheduled update of a backup fails while that backup is being restored.
