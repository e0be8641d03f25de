# A backup could not be repeated after a full disk

**Found by.** A tester, which is a model.

**Symptom.** The second run said that the directory is not empty.

**Cause.** The first write had left its temporary file.

**Fix.** That file is ignored. A backup of release 0.1.0, which was refused by the same check, can be updated
too.

**Cost.** None.

**Test.** `BackupVerificationTest.backupIsRepeatedAfterItsFirstWriteFailed`.
