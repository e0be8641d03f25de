# A stop during the reopening of a ledger was a fatal error

**Found by** a tester (a model), through one failure of `HistoryRecoveryTest.returnedArchiveIsServedByAPeerThatIsNotReady`.

**Cause.** The stop interrupted the recovery thread while it mapped a state table. A file channel then throws
`ClosedByInterruptException`, which is no `InterruptedIOException`.

**Fix.** The thread ends quietly on both.

**Test.** Only that test, when its stop falls into the reopening.
