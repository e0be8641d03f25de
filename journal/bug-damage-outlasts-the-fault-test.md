# Two kinds of damage could outlast `StorageFaultTest`

**Found by** a model, which compared by reading what the fault injector can hit, what the audit fails, and what a peer repairs.
The injector flips a bit in, zeroes a sector of, truncates or deletes any non-empty file of a stopped node's `data/`.

| A peer's files | Audit | Repair |
|---|---|---|
| `blocks/*.log`: a record, or the whole file | Fails | The test reads every block until all are served, which starts the repair |
| `blocks/*.log`: the 8 bytes of a sealed segment's header | Fails | **None before this fix** |
| The header of the last segment | Fails | The start rewrites it, or stops with a remedy for another version |
| `blocks/*.offsets` | Warns at most | A read or the start |
| `state/`: manifest, marker, a table's size or header | Fails, except without the marker | The start |
| `state/`: the inside of a table | Fails | **Only if a commit followed the background scan** |
| `reference-index/*.run` | Fails | Verified after each start, and rebuilt from blocks without a commit |
| `status-index/`, `duplicate-index/`, `report-index/`, `block-summary` | Warns at most | A read or the start |
| `configurations/`, `markers/`, `*.tmp`, `*.displaced` | Not read | |

**Symptoms.** The test's load ends a few seconds after its last damage. On a loaded host, the scan of the tables could end after the
last commit, and the idle peer then kept the damage. No read checked a sealed segment's header. Neither was seen in `StorageFaultTest` itself.

**Fix.** A start waits for the scan of a store of up to 16 MiB, and rebuilds a damaged one without an exit. For a larger store, the scan stops the
peer at once. The block scrub checks 16 file headers per step, and the repair rewrites such a segment from its own blocks.

**Rejected.** Only stopping at once: the test restarts no node while it waits for its last deposit, so an exit at that moment would fail it too.

**Cost.** A start reads up to 16 MiB of tables before it replays. Not measured.

**Tests,** each seen failing: the peer's `RecoveryTest.unreadDamageIn*`, and `HistoryRecoveryTest.damagedFileHeaderOfASealedSegmentIsRepaired`.
