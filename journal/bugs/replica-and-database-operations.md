# The replicator did not survive ordinary work on its database

**Found by** a tester, which is a model.

**Symptom.** It hung on a silent connection, exited while the database was a standby, and kept `VACUUM FREEZE` from lowering the database's age.

**Cause.** No statement had a timeout, the state 25006 counted as permanent, and the temporary tables lasted as long as the session.

**Fix.** A timer aborts the connection after 60 s, or an hour for work on whole tables. The timeout doubles until a block commits, so a slow database still advances. A read-only database is waited for.
Temporary tables are discarded every 20 s. `wuhollow.replica` has a replica identity, without which a publication of all tables refused its updates.

**Cost.** A database that stays read-only is waited for without end, with a message.

**Tests.** `ReplicatorTest.reconnectsWhenAStatementGetsNoAnswer`, `waitsWhileTheDatabaseIsReadOnly` and `publicationOfAllTablesAndFreezingWorkWhileItRuns`.
