# The audit compared neither the block summary nor the request hashes

**Found by** a model, by reading. With a right checksum, a peer passed whose block summary hid a deletion or a step back in time from its reports,
or whose reference index would answer a repeat with `REFERENCE_REUSED` once the block is offline.

**Cause.** The audit had no second implementation of either.

**Fix.** `BlockSummaryCheck` follows the replay, and below a checkpoint the headers. It does not require equality: the stored values are upper bounds,
and a running peer's summary ends above the audited height.

A holder's hash now includes its request hash. That alone would fail good ledgers: a holder of rules version 1 has the hash 0 if it came from the state and
the true one if it came from a block, and a merged run can have both. So the sum ignores request hashes up to a run's last holder without one, and the hashes
in that range are compared one by one. Beyond 65,536 of those in one run, the audit warns. The hash 0 is accepted only under rules version 1.

**Not compared.** Deletions below a checkpoint, and the block summary of a peer on another host.

**Tests.** Six cases of `BlockSummaryAuditTest` and four of `ReferenceIndexAuditTest.onlyAWrongRequestHashFails` failed before the fix.

**Cost.** One more hash for each holder, and a second read of a run with holders from the state. Not measured.

**On real processes.** A network that was upgraded from 0.1.0 passed while running, stopped, from a checkpoint, as a backup and by a summary.
