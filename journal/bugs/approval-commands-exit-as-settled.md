# Commands exit with 1 although nothing is settled

Found by a tester, which is a model. `approval approve` that had paid exited with 1 if its output was unwritable, and the guide reads 1 as "use a new reference".
`approval decline` and `status` did the same without a peer.

**Cause.** Only `invoke`, `cancel` and `import` mapped their errors, in the command and in the launcher.

**Fix.** The decisions of `approval` are settling commands, and `status` never exits with 1. Both print JSON for a failed read. `identity enroll` and `revoke`, `token revoke` and `config submit`
had the same fault, and exit with 3 too.

**Test.** `CommandOutcomeTest.everySettlingCommandIsUnsettledWithoutItsOutputOrItsPeer`, and `exitsWithOneForARejectionButNotForAFailedJvm`.
