# An upgrade of the replica reset its views' options

**Found by** a tester, which is a model, on real processes.

**Symptom.** An operator had limited a role with row-level security, and set `security_invoker` on `grain.loans`. After the first run of the new replicator, that role saw all loans.

**Cause.** `CREATE OR REPLACE VIEW` keeps the grants, but resets the options that it does not repeat.

**Fix.** The options are read first and repeated, also for a view that must be dropped. That one still loses its grants, which denies access.

**Test.** `ReplicatorTest.upgradeKeepsTheOptionsOfAView`, which failed before the fix.
