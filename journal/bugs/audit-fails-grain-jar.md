# The audit failed a ledger on which a JAR held the grain code of 0.1.0

Found by a tester (a model). After the upgrade, every audit of such a ledger reported broken invariants.

**Cause.** The audit took version number 1 for that code, but a JAR always has a higher number.

**Fix.** It recognizes the code by its guard rules in the configuration. Version 2 added one for adjustments,
and no upgrade can remove a rule, so nobody can return to the weaker checks.

**Test.** `GrainJarAuditTest`.
