# The audit passed a backup without its first blocks

**Found by.** A tester, which is a model.

**Symptom.** 0.2.0 made a backup while a segment was offline. `audit --checkpoint` and the audit of its summary passed it, but `restore` refused it.

**Cause.** The audit checked only a backup's last height, and gave it a peer's allowance for offline blocks.

**Fix.** A backup must begin at block 1, in every kind of audit.

**Cost.** None.

**Test.** `StoredCopiesTest.backupWithoutItsFirstBlocksFailsFromACheckpointAndInASummary`.
