# The audit passed backups that `restore` refuses, and omitted nodes

**Found by** a tester, which is a model: with one flipped bit in `updates.bin` or `backup-organization`, the audit exited with 0 and `restore` with 1.
It also saw a backup without `initial-state.bin` pass from a checkpoint, and read that a dangling `nodes/NAME` is omitted.

**The same kind**, from reading the refusals of `restore`. Each passed from the genesis, from a checkpoint or in a summary:

- a damaged genesis approval; no marker in a backup of 0.1.0, or the marker of a later format;
- segments in `data/archive`, or no segment; a damaged last block without its offset entry;
- a snapshot of an unknown format, or below a checkpoint of another chain; any damaged snapshot once `node.yaml` was copied into the backup;
- in a summary below a checkpoint, blocks that do not link.

A node whose `node.yaml` had no known role was omitted too.

**Cause.** The audit treated a backup as a peer without settings, and several checks were side effects of a replay from the genesis.

**Fix.** `BackupCheck` needs no replay, and runs in all three modes. A summary checks hash links. A node that cannot be classified is refused.
`restore` and `backup` name the remedy for a damaged `backup-organization`.

**Rejected.** Calling the code of `restore`: it verifies by opening logs for writing and deletes a damaged snapshot, while the audit only reads and is a second
implementation on purpose. `BackupAuditTest` binds the two instead: it damages each file of the backups of 0.1.0 and 0.2.0 in four ways, and no audit may pass one that `restore` refuses.

**Remains.** A copy of a peer's directory without `node.yaml` is audited as a peer, though `restore` refuses it for lack of a marker.

**Tests.** `BackupAuditTest` listed 12 disagreements before the fix, and 15 cases of `StoredCopiesTest` failed. In the tester's script, the audit now exits with 1 for both files.

**Cost.** An audit of a backup reads up to two segments once more. Not measured.
