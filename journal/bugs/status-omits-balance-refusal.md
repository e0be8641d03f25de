# The status did not say why a balance was unavailable

**Found by** a tester, which is a model, in overload with restarts.

**Symptom.** "The peer cannot tell the balance; its /status names the cause", but the status named none.

**Cause.** The status showed only lasting causes. A look-up also fails if the index has not reached its height within 1 s, or if a later block is unreadable, and `BalanceIndex` dropped the reason.
The tester's run was not repeated; the first of these fits it.

**Fix.** Every failed look-up records its height and cause, which the status shows as `last_balance_refusal`.

**Test.** `BalanceIndexTest.refusalForALaggingIndexIsRecordedWithItsCause`.
