# A repeated `config submit` denied an applied update

Found by a tester (a model). After a new TLS root, repeating an earlier `config submit` said that another
member must submit it.

**Cause.** The present certificate was checked against the old update before the check whether that update was
applied.

**Fix.** Only an update that is not yet applied is checked.

**Test.** `GovernanceTest` repeats a submission after a rotation of the root.
