# One member's snapshot requests failed another's backup

**Found by.** A tester, which is a model.

**Symptom.** `backup` gave up on a ready peer.

**Cause.** The requester shared the highest listed snapshot, although anybody can request one at a height that
is never reached. Its first requester could also release it at any time.

**Fix.** A pending snapshot is shared only if the ledger reaches it within seconds. A source keeps a snapshot
until every organization that uses it has moved on.

**Cost.** 300 ms to measure the block rate, if a snapshot is pending.

**Test.** `SnapshotDownloadTest.snapshotAboveTheHeadOfAnIdleLedgerIsNotShared` and
`BackupVerificationTest.anotherMemberCannotReleaseASharedSnapshot`.
