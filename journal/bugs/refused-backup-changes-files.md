# A refused backup still changed the copy

**Found by.** A tester, which is a model, by reading.

**Symptom.** Updating a backup from a peer on another chain failed, but left that chain's `updates.bin` and reference index
in a backup that still counted as complete.

**Cause.** Only the copying of blocks checks the chain, and it came last.

**Fix.** The blocks are copied first, and the newer ones again at the end.

The same tester suspected that `restore` refuses a `data/blocks` with only `lost+found`. It does not. But it read a
`lost+found` in the backup's `data/`, which only root can, and now omits it.

**Cost.** The peer's last segment is read twice.

**Test.** `BackupVerificationTest.peerOnAnotherChainAddsNoFileToTheBackup` and `restoreDoesNotReadLostAndFound`.
