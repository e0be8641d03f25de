# A generated reference applied after "never applied"

**Found by** a tester (a model), from a limit that the manual stated.

**Symptom.** `invoke` printed a reference and exited with 1. A repeat under that reference committed. The gateway did the same.

**Cause.** To save a transaction, the SDK did not record the first rejection under a reference that it had generated.

**Fix.** A generated reference is an ordinary one. The special case is gone.

**Cost.** One ordered record for each such rejection, which [the check of its reason](false-rejection.md) needs anyway.

**Test.** `ReferenceTest.firstRejectionSettlesAGeneratedReference`.
