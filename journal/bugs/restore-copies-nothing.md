# A restore copied no block

**Found by.** A tester, which is a model.

**Symptom.** `restore` exited with 0 if the backup's `data` was a symbolic link.

**Cause.** The walk followed no link, and nothing checked the result.

**Fix.** The walk follows links, and the copy is verified like a backup. Until then a marker keeps the peer
from starting, and lets the command be repeated.

**Cost.** A restore reads its copy once.

**Test.** `BackupVerificationTest.restoreFollowsALinkedDataDirectory` and
`restoreOfADamagedBackupFailsAndCanBeRepeated`.
