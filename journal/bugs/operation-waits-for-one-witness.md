# An operation waited for a witness that it did not need

A tester (a model) saw once that, just after a peer's kill, a transaction that did not need that member failed for its whole timeout of 10 s.

**Cause.** If a witness fails, the SDK selects another. If no other is available at that moment, `RetryScheduler` waited for the one that
had failed, and for no other. A second witness that is unavailable for one probe interval is enough.

**Reproduction.** A developer (a model) found this by reading. Four kills of one peer at a time, under load through a gateway and `invoke`, failed no call.
With both possible witnesses killed and one restarted, a deposit failed after 60 s, naming the other, in 2 of 2 tries. The tester's record is
lost, so it is not proven that this was the cause there.

**Fix.** The cause of a retry carries the result's required organizations. An operation that waits for a mere witness resumes as soon as the
available organizations satisfy the policy.

**Cost.** Such an operation evaluates the policy at each poll, at least 20 ms apart.

**Tests.** `PeerFaultTest.resumesWhenAnyWitnessReturns` and `deadWitnessFailsNoOperationWhileAnotherIsBrieflyUnavailable`.
