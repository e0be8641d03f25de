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

## The orderers' files

A model compared these in the same way, and found no defect. The audit reads only `headers/`.

| An orderer's files | Repair | Needs a later commit |
|---|---|---|
| `headers/*.log`, sealed: a record, the file header or the whole file | The scrub after each start, from orderers or peers. The test repeats its audit until then | No |
| `headers/*.log`, last | The start truncates it, and the blocks are fetched | No |
| The version field of any last segment | The start exits with a remedy, which the test applies | No |
| `*.offsets` | A read or the start | No |
| `payloads/*.log`, `repaired/` | The start or a read; unread damage stays and fails no check | No |
| `first_height`, `orderer_markers` | Derived from the headers, or written again by the other orderers | No |
| bft: `wal/`, `decisions/` | Damaged records are skipped, and the orderer rejoins | The round waits for it under load |
| raft: `log_*`, a deleted `log_base` | The log ends before the damage, and the orderer rejoins | The same |
| raft: `vote`, a changed `log_base` or `replaced_log_end` | An exit with a remedy, before the orderer is ready | The same |
| raft: `raft-meta`, `raft-meta.conf`, `in_use.lock`; `disk_probe`; an empty `configurations/` log | Rewritten | No |

**Checked** on real processes under the test's load, with a copy of the injector that takes a file, a method and an offset:
29 rounds on raft and 28 on bft, each run with its final audit, gave no violation. No peer was damaged in those rounds.
Not damaged, and so judged only by reading: `repaired/`, `*.offsets`, `disk_probe`, and a changed (not deleted) `replaced_log_end`.
