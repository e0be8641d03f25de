# The audit passed a backup that `restore` refused

**Found by** a tester, which is a model, twice on real processes.

**Symptom.** A first `backup` failed on a full disk. `audit` passed its directory, and `restore` then refused it.

**Cause.** The audit read a missing completion marker as height 0.

**Fix.** It fails a directory that has the first file of a backup but not the last, and likewise a peer whose `restore` did not finish.
A plain copy of a peer's files has neither, and is audited as before.

**Test.** `StoredCopiesTest.unfinishedBackupOrRestoreFails`.
