# The audit accused a correct member after block time stepped back

Found by a tester (a model). All clocks ran three hours ahead and were corrected. The audit then found no
delegation for a paused client.

**Cause.** It discarded delegations by the latest timestamp, as if time never fell.

**Fix.** No delegation is discarded. A longer margin would only move the limit, and keeping all on the heap
would let a member fill it. They are therefore in sorted runs, like the state.

**Cost.** About 90 bytes of disk per inline delegation. Checkpoints have format version 4. Version 3 is still
read, but lacks what release 0.2.0 had discarded.

**Test.** `DelegationAuditTest.recordedDelegationPassesAfterTimeStepsBack`.
