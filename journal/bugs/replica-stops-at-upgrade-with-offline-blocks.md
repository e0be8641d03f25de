# A replica stopped at an upgrade when old blocks were offline

**Found by** a tester, which is a model.

**Symptom.** It waited for good for the state at height 374, while the new history started at 396.

**Cause.** It loaded a changed type only at its own height.

**Fix.** If no peer serves that height, it applies the blocks up to the ledger's height with the load still pending, and loads there. Only the opening state is never postponed. The first version excluded every replica that had applied no block yet, as a tester showed.

**Cost.** The changed tables are incomplete for longer, as `pending_loads` shows. A load starts again from its first page.

**Tests.** `ReplicatorTest.upgradeLoadsAtALaterHeightIfNoPeerHasTheReplicas`.
