# A backup kept a damaged reference run

**Found by** a tester, which is a model, by reading. A test with real peers then showed it.

**Symptom.** `backup` reported success while a run in the backup was damaged, and its audit failed after every update.

**Cause.** It copied only the runs whose names the backup lacked, and verified none.

**Fix.** It verifies every run, copies a damaged one again, and omits one that is damaged at the peer.

**Rejected.** Failing in that last case would leave new blocks without a backup, for a file that a restored peer rebuilds from them.

**Cost.** Each update reads the backup's whole reference index.

**Test.** `BackupVerificationTest.damagedReferenceRunIsReplacedInTheBackupAndNotCopiedFromThePeer`.
