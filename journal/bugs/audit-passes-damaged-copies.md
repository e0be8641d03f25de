# The audit passed damaged copies

**Found by** testers (models), who removed or cut files, and in the manual's own limits.

| The audit passed | Cause | Fix |
|---|---|---|
| A wrong or damaged state store or reference index | It read only block logs. | It decodes both with its own code. A store is compared row by row when the replay reaches its savepoint, and a run of references by a sum of hashes. Summaries carry digests of both. |
| A backup without a snapshot chunk | It read only the manifest's height. | The snapshot is compared like a store, since a restored peer trusts it. |
| A peer without its last segment | That looked like lag. | The log must reach its state and its offset files. Both are read before the log is listed, so a running peer passes. |
| New damage below a checkpoint | It did not read those blocks. | It checks their checksums, payloads and links, and the initial state. |
| Unreadable orderer headers | A running orderer prunes, so they were a warning. | It reads them up to three times, and then fails. |
| A replaced admin key for one window | Rules version 3 made that allowance needless. | It applies only to earlier rules. |

**Not a bug:** a truncated `.offsets` file of a sealed segment. That file is never synced, so a power loss leaves one on a
good ledger, and the peer rebuilds it. The audit verifies every record without it, and now names the file in a warning.
If a killed peer loses its last segment with the offset file, and its state is older, it equals a peer that lags.

**Not checked:** the duplicate index, whose errors show in the flags; the status index, whose matches the peer confirms in the
block; and the report indexes, whose content only the contract defines. The peer verifies their checksums and rebuilds them.

**Cost.** An audit from a checkpoint reads every online block and the whole state of each peer, so its time grows with the
ledger and not only with the new blocks.

**Tests.** `StateStoreAuditTest`, `ReferenceIndexAuditTest`, `StoredCopiesTest`, `DamageBelowCheckpointTest`,
`OrdererComparisonTest`, `AdminKeyHistoryTest`.
