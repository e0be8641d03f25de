# Overlapping audits destroyed their checkpoint

Found by a tester (a model). Two audits with one `--checkpoint` both passed, and no later audit could use it.

**Cause.** Each deleted the other's runs.

**Fix.** An audit locks the directory, and a second one is refused. Under the lock it first deletes the runs
of interrupted audits. A summary is replaced atomically.

**Test.** `CheckpointDirectoryTest`. `AuditCheckpointTest` now accepts no file that the checkpoint does not
name.
