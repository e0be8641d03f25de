# An extended grain contract lost its reports and proofs

**Found by** a tester (a model). Under 0.2.0, the members had replaced `grain` by a JAR with one more function. After
the upgrade, every report and receipt proof ended with "contract grain has no reports".

**Cause.** A peer recognized a version of a bundled contract by comparing their functions, index by index. Grain
version 3 appends `collect_repayment` at the index that the JAR had taken. The same test decides whether a
transaction's effects are checked before it is attested.

**Fix.** The peer compares the contract's first definition in the network. It checks the effects of each function that has
the same name at the same index in both versions.

**Cost.** For a contract that is not in the genesis, each report parses the configuration updates up to the one that added it.

**Test.** `ReportHeightTest.installedVersionKeepsReportsAfterAReleaseAppendsAnotherFunction`.
