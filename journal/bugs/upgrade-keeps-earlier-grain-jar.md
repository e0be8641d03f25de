# The upgrade keeps an earlier grain JAR silently

Found by a tester, which is a model. Members that ran their own grain JAR of 0.3.0 completed the upgrade. Their amounts stayed public, and a teller exceeded its limit 120-fold.

**Cause.** The upgrade skips a contract with a code hash, and then called the release active.

**Fix.** The configuration records which parameters are secret, so `ReplacedContracts` compares that with the bundled contract. While the JAR lacks them, the stage that introduces limits is refused,
with the remedy. For a network that is already past it, `doctor` and `config propose upgrade` say so, and `identity enroll` refuses an amount limit. Every step of an upgrade names each JAR that it keeps.

**Test.** `ReleaseUpgradeTest`.
