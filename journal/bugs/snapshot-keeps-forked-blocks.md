# A snapshot kept forked blocks

**Found by.** A tester, which is a model.

**Symptom.** A forked peer installed a snapshot, lost its alarm, served the forked block 2, and called a
confirmed transaction expired.

**Cause.** Neither the installation nor the backfill compared old blocks with new ones.

**Fix.** Before an installation, the peer's last block is compared with the window, or with the summary that
other organizations confirm. Fetched and reattached segments must link to their neighbors. A mismatch halts
the peer.

**Attempts.** Checking only in the backfill is too late, because the status and reference indexes of the
forked blocks answer meanwhile. It remains as the check for when too few peers confirm that block. Replacing
the blocks automatically was rejected: they can be the only copy of confirmed transactions.

**Cost.** One more round of requests before an installation.

**Test.** `HistoryRecoveryTest.snapshotOfAnotherChainHaltsThePeer`.
