# The audit passed a history with wrong times or postings

**Found by** a tester, which is a model, by reading.

**Symptom.** A block time or a posting that was wrong under a valid checksum passed the audit, and gave wrong reports.

**Cause.** The audit compared a history's rows, terms and sums with the replay, but not its times, and its postings only with each other.

**Fix.** It compares both indexes of block times with the headers, and the sum of each account's postings with the replay's payments.

**Not fixed.** Postings whose errors cancel out, an account that lacks all its postings, the end of a time's validity, and an installed contract's terms and sums.
The first two need each payment's amount in ledger order, which the audit decrypts behind the replay.

**Cost.** Two scans of the postings instead of one, during which the replay waits. For a store that starts above height 0, the heap holds a number for each of its accounts.

**Tests.** `HistoryAuditTest.postingWithoutAPaymentFails` and `wrongBlockTimeFails`.
