# A stop while the ledger reopened was reported as a fatal error

**Found by.** A tester, which is a model, in one run of `HistoryRecoveryTest.returnedArchiveIsServedByAPeerThatIsNotReady`.

**Symptom.** The test's shutdown found a fatal `ClosedByInterruptException`.

**Cause.** A stop interrupts the recovery thread. While that thread maps the state's files, the interrupt arrives as an
`IOException`. The run left no log that says why the ledger reopened.

**Fix.** Every loop treats that exception as an interrupt.

**Test.** `ThreadsTest`.
