# A backup with a linked data directory could not be updated

**Found by.** A tester, which is a model.

**Symptom.** Once a snapshot was due, each `backup` failed if its `data` linked to another disk.

**Cause.** The snapshot was fetched outside `data`, and a directory cannot be renamed across file systems.

**Fix.** It is fetched inside `data`, and `restore` omits what an interrupted update left there.

**Cost.** None.

**Test.** `BackupVerificationTest.snapshotIsReplacedInADataDirectoryOnAnotherFileSystem`.
