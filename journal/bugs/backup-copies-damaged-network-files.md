# A backup got a peer's damaged `updates.bin` or approval

**Found by.** A tester, which is a model, by reading.

**Symptom.** `backup` succeeded, but replaced the intact `updates.bin` or `genesis.approval` of the copy by a damaged one.

**Cause.** A running peer does not need these files, and `backup` copied them unread.

**Fix.** It verifies them as a start does, and fails otherwise. A truncated `updates.bin` can be well formed, so the backup gets
at least the updates that the peer has committed.

**Rejected.** Keeping the backup's file if it has more updates. It would keep an update that the members have given up.

**Cost.** A backup fails until the peer's file is replaced.

**Tests.** `BackupVerificationTest.damagedNetworkFileDoesNotReplaceThatOfTheBackup` and `backupHasTheUpdatesThatThePeersFileLacks`.
