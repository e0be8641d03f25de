# A replica posted a part of an account's net delta

**Found by** a tester, which is a model.

**Symptom.** For five payments in one transaction, each recipient's replica had another `delta` of the payer's account.

**Cause.** The readable payments were posted, and the unreadable ones of the same account dropped.

**Fix.** An account with an unreadable payment has no posting in that transaction.

**Cost.** The member sees its own part only in its own account's posting.

**Tests.** `ReplicatorTest.partlyReadablePaymentsOfAnAccountMakeNoPosting`.
