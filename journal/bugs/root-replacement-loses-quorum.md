# One proposal invalidates the certificates of a quorum

Found by a tester, which is a model. Two members each added a TLS root and retired the old one in the same proposal. `config submit` accepted it, and ordering stopped.

**Cause.** The check left out the orderers whose roots are all replaced. With fewer than a quorum remaining, it merely required all of those.

**Fix.** It refuses that case. One member that replaces its lost keys stays exempt, since it has no other way.

**Test.** `MemberFilesTest.onlyARecoveryMayReplaceAllRootsOfAQuorumAtOnce`.
