# The audit failed a good ledger of 0.1.0 with an overdraft

**Found by** a model, by reading, while it added the request hashes.

**Symptom.** After an upgrade from 0.1.0: "its reference index differs from the re-validated blocks", at each peer of a member that had lost a race of two withdrawals under a reference.

**Cause.** `ReferenceComparison` expected a holder for `DELTA_OUT_OF_BOUNDS` and `DELTA_NOT_INTEGER`. Under rules version 1 only a valid transaction takes its reference.
The validator, the comparison of the duplicate index and the history audit already made that distinction.

**Fix.** `ReferenceComparison.takesReference` does too.

**Test.** `ReferenceIndexAuditTest.failedDeltaOfRulesVersion1NeedsNoHolder` failed before the fix.
On real processes, a network of 0.1.0 with 21 such transactions was upgraded: the previous audit failed it, and this one passed it.
