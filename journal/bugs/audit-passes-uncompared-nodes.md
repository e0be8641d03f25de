# The audit passed nodes that it had not compared

Found by a developer (a model), by reading. A summary's blocks above the local ledger gave only a warning. A
node that ended below the checkpoint gave nothing, even if it had forked.

**Cause.** Only re-validated heights were compared.

**Fix.** Blocks above the local ledger fail the audit. The last block of a node below the checkpoint is
compared with a local peer's copy, and fails the audit if there is none.

**Cost.** An auditing host must have caught up with the summaries.

**Test.** `StoredCopiesTest`, `CheckpointDirectoryTest`.
