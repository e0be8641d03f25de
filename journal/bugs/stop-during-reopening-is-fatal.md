# A stop while the ledger reopened was reported as a fatal error

**Found by.** A tester, which is a model, in one run of `HistoryRecoveryTest.returnedArchiveIsServedByAPeerThatIsNotReady`.

**Symptom.** The test's shutdown found a fatal `ClosedByInterruptException`.

**Cause.** A stop interrupts the recovery thread. While that thread maps the state's files, the interrupt arrives as an
`IOException`.

**Why it reopened.** A later run with temporary output showed it. Without its archive, the start backfills the blocks that it needs, here as a segment from height 55.
The returned archive has segments from 50, 57 and 64, so the peer [aligns them](overlap-within-archive.md), as designed. It then served every block, and the audit accepted its files.

**Fix.** Every loop treats that exception as an interrupt.

**Test.** `ThreadsTest`.
