# An atomic rejection named an operation or a deadline that did not fail first

**Found by** models: a tester saw the wrong `operation_index`, and a reader of the code the deadline.

**Cause.** The rejection of operation N also states that the earlier ones pass. Its record lacked three of their conditions: their time bounds, and in a contended record their look-ups and the balances that had covered their secret debits.

**Fix.** A call's result also carries what it observed without depending on it, and `CallSequence` adds that to a later call's rejection. A debit that passed becomes a read of its debit key,
since only another debit lowers a balance. The same holds for a call that rejects after, or inside, a nested call.

No activation is needed: only the creator's member endorses a record, and validators already check these conditions. A guard of 0.4.0 computes another record, which [no longer blocks it](atomic-rejection-gets-no-turn.md).

**Cost.** Such a record now conflicts with the debits of a busy account, so it can need a turn there. A child process sends its look-ups with each result.

**Tests.** `AtomicDeadlineTest`, `RejectionRecordTest.contendedRejectionDependsOnTheLookupsOfAnEarlierOperation`, `SecretEndorsementTest.contendedRejectionDependsOnTheDebitsThatHavePassed`.
