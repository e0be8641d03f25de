# The look-up of an atomic transaction's key lacked its results

**Found** by a tester, which is a model, on real processes. A repeat had `results`, but `GET /v1/references` had the internal list as `result_base64`. So had a cancellation.

**Cause.** Only the caller's operation told how to split the return value, and these calls have none.

**Fix.** `Outcome.AlreadyCommitted` has the number of operations, from the holder's proposal. Reading the transaction at the gateway would have cost a second call for each look-up.

**Cost.** A record pattern for `AlreadyCommitted` needs one more component.

**Test.** `AtomicTransactionTest`.
