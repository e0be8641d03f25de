# A client's height fell after a page of the state

**Found by** a tester, which is a model.

**Symptom.** A gateway answered a query at height 7 after a page of the state at height 8.

**Cause.** `LedgerReader.scanState` did not raise the client's height. The [earlier fix](height-falls-after-report.md) predates it.

**Fix.** State pages, verdicts, fetched blocks and proofs raise it too.

**Cost.** None beyond the earlier fix's.

**Test.** `ReaderAccessTest.everyAnswerOfAReaderRaisesItsClientsHeight`.
