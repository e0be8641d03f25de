# An upgrade ends the proofs of earlier transactions

Found by a tester, which is a model. After grain version 4, a tender of version 3 had no proof, and the message called it forged.

**Cause.** Peers checked a transaction's effects with the version in force, which has retired that function.

**Fix.** They take the bundled version of the transaction's own configuration, and ask a JAR only about transactions that a JAR ran. That is still the current JAR, since a peer need not have the earlier one.

**Test.** `RollingUpgradeScenario` exports the proof of its tender after the upgrade.
