# A lagging history refused heights and times that it had

**Found by** a tester, which is a model.

**Symptom.** Under load, a second store answered no height at all, and no store answered for a past time.

**Cause.** A second store lacks the payments below its start. It derived them from the balance index, which knows only the present, so it had to reach
the present. A time was always looked up at the present height.

**Fix.** `PastPaymentSums` subtracts the payments of the blocks that the store has not reached, and reads each of those once for all accounts. A store
maps a time if both its last block and the ledger's are later.

**Rejected.** Asking the balance index at an earlier height: it decodes every later block again for each account.

**Cost.** The first balance from a lagging second store decrypts the lag's own payments. If block time steps back below the requested time and passes it again, all within the lag,
the report has the earlier height until the history catches up.

**Tests.** `AccountHistoryTest.laggingHistoryThatStartsAtALaterStateHasExactBalances`, `HistoryRecoveryTest.laggingHistoryFindsTheHeightOfATimeThatItHasPassed`.
