# Status of the 49 entries from the project's records

A model listed these entries by reading the manual and the journal of release 0.2.0. The status comes from the
journal and the tests; "not examined" means that nobody has rerun or analyzed the case. "Speed only" rests on the
earlier measurements. A test marked (EF) shows an open bug and has `@ExpectedFailure`.

| # | Entry | Status | Journal or test |
|---|---|---|---|
| 1 | Old orderer disks fork | Fixed while a peer with the blocks or the markers is reachable. Impossible to fix if the markers' holders are restored too, or after a false vouch. | [bug-restored-orderers-fork](bug-restored-orderers-fork.md) |
| 2 | Decisions vanish with all their holders | Impossible to fix if no copy survives; fixed if a peer has the block. Open: `bft` disks must be replaced one at a time. | [bug-restored-orderers-fork](bug-restored-orderers-fork.md) |
| 3 | Unmodeled protocols | Open in part, as a test gap: no model of an epoch change, no `raft` in the simulator. | `restored-orderers.pml`, `vote-nonce.pml` |
| 4 | Raft's syncs are untested | One defect fixed. Open as a test gap: no test cuts the power to Ratis. | [bug-raft-acknowledges-before-fsync](bug-raft-acknowledges-before-fsync.md) |
| 5 | Damage passes as a torn tail | Fixed for a payload before an intact record. Open for a length field or the last record. | [bug-damaged-payload-log](bug-damaged-payload-log.md), `DamageAfterPowerLossTest` (EF) |
| 6 | Contracts have no sandbox | Fixed | [bug-contract-reads-keys](bug-contract-reads-keys.md) |
| 7 | A bank blocks a repayment and enforces | Fixed for a tender in full | [bug-enforcement-despite-tender](bug-enforcement-despite-tender.md) |
| 8 | Colluding guards rewrite titles | Open | [grain-consent](grain-consent.md), `CollusionTest` (EF) |
| 9 | Former keys in audits and proofs | Fixed in the audit. Impossible to fix offline: removed peer keys. Open: proofs accept a replaced admin key and do not check an installed contract's result; validators check no client signature. | [bug-audit-accepts-former-admin-key](bug-audit-accepts-former-admin-key.md), `ReplacedAdminKeyTest` (EF) |
| 10 | Revocation and succession | Tokens fixed. Open, not attempted: one TLS certificate cannot be revoked; a successor with a majority can seize a healthy member. | [bug-revoked-access-returns](bug-revoked-access-returns.md) |
| 11 | A missed epoch needs a vouch | Fixed, but open if the update changed the orderer's marker peers | [bug-missed-update-and-lost-disk](bug-missed-update-and-lost-disk.md), `RestartScenarioTest` (EF) |
| 12 | A live quorum stalls without marker peers | Fixed for a small `raft` network; open in general | [bug-marker-peers-down](bug-marker-peers-down.md), `RestartScenarioTest` (EF) |
| 13 | No unattended restart | Fixed if peers fail first. Open without a read quorum of peers. | [bug-stale-suspension-records](bug-stale-suspension-records.md), `ThreeMemberRestartTest` (EF) |
| 14 | Direct memory is exhausted | The hang and the 64 MiB responses are fixed. Open, not rerun: a heap of 88 MiB, and no bound on all responses together. | [bug-direct-memory-hang](bug-direct-memory-hang.md), [bug-large-responses](bug-large-responses.md) |
| 15 | `raft` elections have no backoff | Fixed. CPU starvation was not examined. | [bug-slow-fsync-prevents-elections](bug-slow-fsync-prevents-elections.md) |
| 16 | A failed truncation is ignored | Fixed | [bug-raft-failed-truncation](bug-raft-failed-truncation.md) |
| 17 | A peer stops instead of repairing itself | Fixed. It waits while too few members hold a block that it needs. | [bug-peer-stops-instead-of-repair](bug-peer-stops-instead-of-repair.md) |
| 18 | One-core peers are not ready after a kill | Open, not examined | [delivery-chains](delivery-chains.md) |
| 19 | Large query results close the session | Open | [member-budgets](member-budgets.md), `SessionServiceTest` (EF) |
| 20 | Unexplained latencies | Speed only, not examined | [gateway-http2](gateway-http2.md), [single-machine-measurements](single-machine-measurements.md) |
| 21 | A thousand clients time out or starve | Open, not examined | [scaling](scaling.md), [sdk-load-control](sdk-load-control.md) |
| 22 | Delivery failover misses its limits | Speed only: 867 ms against 700, and 43 connections against 40. Not rerun. | [endorsement-latency](endorsement-latency.md) |
| 23 | The slower signature provider only warns | Speed only | [release-check](release-check.md) |
| 24 | Recovery took 46 s after a power loss | Speed only, not examined | [reference-runs](reference-runs.md) |
| 25 | Slow snapshots are released after 30 minutes | Open, not examined | [catch-up-time](catch-up-time.md) |
| 26 | An orderer's damaged block is never rewritten | Fixed. Pruning still waits for the peers' reports, which protects the only copy. | [bug-damaged-payload-log](bug-damaged-payload-log.md) |
| 27 | A slow first start | Speed only, not examined | [warm-up](warm-up.md) |
| 28 | Blocking calls outlast a request | Fixed | [bug-slow-calls-outlast-request](bug-slow-calls-outlast-request.md) |
| 29 | Replaced nodes, lost keys, frozen records | Open, not examined | docs/governance.md, docs/operations.md |
| 30 | A forged shortfall shows late | Open | `ContractIndexesTest` (EF) |
| 31 | A restarted peer answered one block lower | Open: not reproduced, cause unknown | [chaos-and-promise-check](chaos-and-promise-check.md) |
| 32 | An empty first page | Refuted by reading: the page has a cursor. Not measured again. | [report-indexes](report-indexes.md) |
| 33 | Both operations of a race committed | Refuted by reading: `SimulatedRun` executes calls serially. | [load-generator](load-generator.md) |
| 34 | `80.000` becomes 80,000 | Fixed | [bug-import-guesses-notation](bug-import-guesses-notation.md) |
| 35 | Gaps in exactly-once | Fixed. Old references still rest on the own peers' index, where reading found no wrong answer. | [bug-generated-reference-applies-after-rejection](bug-generated-reference-applies-after-rejection.md), [bug-version-1-reference-applies-twice](bug-version-1-reference-applies-twice.md) |
| 36 | Gaps in the audit | Uncompared blocks and torn summaries are fixed. Open: state stores, indexes, and damage below a checkpoint. | [bug-audit-passes-uncompared-nodes](bug-audit-passes-uncompared-nodes.md), `DamageBelowCheckpointTest` (EF) |
| 37 | Forked or cut-off peers keep serving | Fixed. Several members that are cut off together still answer at their last height. | [bug-alarms-stop-nothing](bug-alarms-stop-nothing.md), [bug-cut-off-peer-stays-ready](bug-cut-off-peer-stays-ready.md) |
| 38 | Block time steps back | Fixed in the audit. Open for daily totals. | [bug-audit-fails-after-time-steps-back](bug-audit-fails-after-time-steps-back.md), `ContractIndexesTest` (EF) |
| 39 | Unchecked answers; console previews | False rejections are fixed. Open: a review binds nothing, and its duplicate guard is per browser. | [bug-false-rejection](bug-false-rejection.md), [bug-console-stale-review](bug-console-stale-review.md) |
| 40 | Equal operations; a single endorser | The first is fixed. Impossible to fix: under a policy of one member, nobody else executes the call. | `KeyClaimsTest` |
| 41 | A member exceeds its share | Open. Only the quota has a test; the rest was not examined. | [flooding-lanes](flooding-lanes.md), `LedgerQuotaTest` (EF) |
| 42 | Deleted keys are outside the read budget | Speed only. No validity rule can count them, since each peer merges them at its own time. | [read-budget](read-budget.md) |
| 43 | Snapshot mode replays | Fixed | [bug-snapshot-mode-replays](bug-snapshot-mode-replays.md) |
| 44 | Reports refuse some heights | Fixed across upgrades. Open below the index's start with over 20,000 titles. | [bug-report-heights-across-upgrades](bug-report-heights-across-upgrades.md), `UnindexedHeightTest` (EF) |
| 45 | Documented times are exceeded | Speed only, not examined | docs/performance.md |
| 46 | An unconfirmed credit of version 1 | Open. That a credit reserves no cash is a documented rule. | [grain-consent](grain-consent.md), `VersionOneRecordsTest` (EF) |
| 47 | The network's name; a license text | The name is open. The missing license is refuted: `distribution/src/licenses/aws-lc.txt`. | `MemberFilesTest` (EF) |
| 48 | Inputs that are not fuzzed | Open as a test gap, not examined | [library-review](library-review.md) |
| 49 | Loosened tests | `AuditCheckpointTest` is strict again. The rest is open, not examined. | [scaling](scaling.md), [sdk-load-control](sdk-load-control.md) |
