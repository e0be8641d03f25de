# A restored peer failed the audit

**Found by.** A tester, which is a model.

**Symptom.** After a restore from a backup of 0.1.0 with 300,000 references, the audit said that the peer's reference index
differed from its blocks. The ledger and all lookups were correct.

**Cause.** The peer indexes the references of rules version 1 from its state, while it catches up. The run then also got the
holders of later blocks, and the audit counted them in the run's span.

**Fix.** `StateKeySource` omits them. Such runs can already exist, and backups and other peers copy them, so the audit
compares each holder outside a run's span with its own block.

**Rejected.** Ignoring those holders in the audit. A lookup returns them, so a wrong one would pass.

**Cost.** The audit keeps each such holder in memory, and a summary lists it.

**Tests.** `Version1ReferenceTest.runFromTheStateHasNoHolderAboveItsSpan`, `ReferenceIndexAuditTest.holderAboveItsRunPassesOnlyIfItsBlockHasIt`.
