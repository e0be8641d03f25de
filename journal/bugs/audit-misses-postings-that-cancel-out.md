# The audit passed a history with wrong postings

**Found by** a model, by reading, after [the audit had begun to check payments](audit-ignores-history-times-and-payments.md).

**Symptom.** Two postings of +2 and -2 that no block has passed the audit, although a statement shows them.

**Cause.** It compared only each account's sum at two heights, and no public change.

**Fix.** `ExpectedPosting` derives every posting from the replay. The audit looks each up in the stores of its guards, compares its payment, its amount or its ciphertext, and then requires that the store has no more.

**Rejected.** A sum of hashes, as for rows: each side would have to know which amounts the other could decrypt.

**Cost.** One look-up for each posting and store, and one more decryption of each such payment, on all cores. Not timed.

**Limits.** An amount needs a reader's key. A report still trusts a file whose checksum is right, since only a replay can tell. An installed contract's terms and sums would need its JAR.

**Tests.** `HistoryAuditTest.wrongPostingsThatCancelOutFail`, which was expected to fail, and `everyChangedOrLostPostingFails`.
