# A beneficiary's departure froze a presented credit

**Found** by a tester (a model), on real processes. The bank could neither decide nor close it.

**Cause.** A refusal returns the title, which needs the beneficiary's endorsement. Only a departed issuer's title was skipped.

**Fix.** The refusal skips a departed beneficiary's title too, and the audit accepts that. The title stays frozen as presented, like that member's others.

**Test.** `FormerMemberTest.creditCanBeClosedAfterItsBeneficiaryHasLeft`.
