# Damage in a state table that nothing read was never repaired

**Found by** the full test run: `StorageFaultTest` flipped a bit in a key file, and the audit still failed 240 s later. Other runs had passed.

**Cause.** A peer verified only what it read, and no call or compaction read that block. The test had
[reverted such damage](../loosened-checks.md) before.

**Fix.** After a start, `TableVerifier` reads every row once. Damage fails the next commit, so the peer stops and then rebuilds its state.
An idle peer therefore kept the damage, until a [second fix](damage-outlasts-the-fault-test.md).

**Cost.** A tenth of one thread during the scan, which also keeps replaced tables on disk. Neither was measured.

**Test.** `StateStoreTest.damageThatNoCallReadsFailsALaterCommit`.
