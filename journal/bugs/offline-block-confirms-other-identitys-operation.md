# An offline block confirmed another identity's withdrawal

**Found** by a tester, which is a model, on real processes. A customer withdrew 5 under a reference, and that block went offline. The admin's equal withdrawal from the member's account was "already committed", and never applied.

**Cause.** Only the block names the holder's identity. Without it, the peer refused a confined caller, but assumed for any other that the holder was not confined.

**Fix.** [Each customer has its own references](../customer-references.md). For a holder under rules version 4, the peer answers `UNAVAILABLE` without its block, if the member has any confined identity.

**Cost.** Such a member needs those blocks online to repeat their operations.

**Test.** `CustomerReferencesTest`.
