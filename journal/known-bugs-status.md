# Status of the 49 entries from the project's records, and of the testers' leads

A model listed these entries by reading the manual and the journal of release 0.2.0. The status comes from the
journal and the tests; "not examined" means that nobody has rerun or analyzed the case. "Speed only" rests on the
earlier measurements. The status is that of release 0.3.0. A test marked (EF) had `@ExpectedFailure` then; the [README](../README.md#known-issues) lists the bugs that are open now, with their tests.

| # | Entry | Status | Journal or test |
|---|---|---|---|
| 1 | Old orderer disks fork | Fixed while a peer with the blocks or the markers is reachable. Impossible to fix if the markers' holders are restored too, or after a false vouch. | [bug-restored-orderers-fork](bugs/restored-orderers-fork.md), [bug-orderers-without-peers-fork](bugs/orderers-without-peers-fork.md), [bug-lying-marker-holders](bugs/lying-marker-holders.md) |
| 2 | Decisions vanish with all their holders | Impossible to fix if no copy survives; fixed if a peer has the block. A lost batch is never confirmed, and a vouch gives it up. | [bug-restored-orderers-fork](bugs/restored-orderers-fork.md), [bug-lost-batch](bugs/lost-batch.md) |
| 3 | Unmodeled protocols | A rejoin across an epoch change is modeled, which found one defect. Test gaps: no model of a changing set of orderers or of a restored orderer's copies of markers, no `raft` in the simulator. | [bug-marker-from-ended-epoch](bugs/marker-from-ended-epoch.md), `rejoin-epochs.pml`, `restored-orderers.pml`, `vote-nonce.pml`, `epoch-change.pml` |
| 4 | Raft's syncs are untested | One defect fixed; a system-call trace showed no other. Test gap: a chaos power loss is only a kill to Ratis. | [bug-raft-acknowledges-before-fsync](bugs/raft-acknowledges-before-fsync.md), [raft-durability](raft-durability.md) |
| 5 | Damage passes as a torn tail | Fixed | [bug-damaged-payload-log](bugs/damaged-payload-log.md), [bug-damage-passes-as-torn-tail](bugs/damage-passes-as-torn-tail.md) |
| 6 | Contracts have no sandbox | Fixed | [bug-contract-reads-keys](bugs/contract-reads-keys.md) |
| 7 | A bank blocks a repayment and enforces | Fixed for a tender in full | [bug-enforcement-despite-tender](bugs/enforcement-despite-tender.md) |
| 8 | Colluding guards rewrite titles | Fixed for plain pledges, presented titles and offers. Fixed for a loan's collateral by [overridable guards](overridable-guards-and-loans.md). | [bug-colluders-take-pledged-title](bugs/colluders-take-pledged-title.md), [bug-rewritten-offer-settles](bugs/rewritten-offer-settles.md), `CollusionTest` (EF) |
| 9 | Former keys in audits and proofs | Fixed. Impossible to fix offline: removed peer keys. Refuted by reading: that unchecked client signatures let one member act as another. | [bug-audit-accepts-former-admin-key](bugs/audit-accepts-former-admin-key.md), [bug-proof-claims-too-much](bugs/proof-claims-too-much.md) |
| 10 | Revocation and succession | Tokens and certificates are fixed. Impossible to fix, by argument: a successor with a majority can seize a healthy member. | [bug-revoked-access-returns](bugs/revoked-access-returns.md), [bug-leaked-tls-keys](bugs/leaked-tls-keys.md), [bug-governance-limits](bugs/governance-limits.md) |
| 11 | A missed epoch needs a vouch | Fixed, except for an orderer that the update added or that has no foreign marker peers | [bug-missed-update-and-lost-disk](bugs/missed-update-and-lost-disk.md), [bug-missed-peer-replacement](bugs/missed-peer-replacement.md) |
| 12 | A live quorum stalls without marker peers | Narrowed. A fix of the rest allows a fork or another halt, by `marker-limits.pml`. | [bug-marker-peers-down](bugs/marker-peers-down.md) |
| 13 | No unattended restart | Fixed if peers fail first. Without a read quorum of peers: impossible to fix after a power loss, and either the start or a vote must wait if the own peers ran throughout. A fix of that case caused a fork and was undone. | [bug-stale-suspension-records](bugs/stale-suspension-records.md), [bug-three-member-restart](bugs/three-member-restart.md), `ThreeMemberRestartTest` (EF) |
| 14 | Direct memory is exhausted | Fixed | [bug-direct-memory-hang](bugs/direct-memory-hang.md), [bug-large-responses](bugs/large-responses.md), [bug-direct-memory-in-a-small-heap](bugs/direct-memory-in-a-small-heap.md) |
| 15 | `raft` elections have no backoff | Fixed. CPU starvation was not run again. | [bug-slow-fsync-prevents-elections](bugs/slow-fsync-prevents-elections.md), [bug-raft-backoff-resets-too-early](bugs/raft-backoff-resets-too-early.md) |
| 16 | A failed truncation is ignored | Fixed | [bug-raft-failed-truncation](bugs/raft-failed-truncation.md) |
| 17 | A peer stops instead of repairing itself | Fixed. It waits while too few members hold a block that it needs. | [bug-peer-stops-instead-of-repair](bugs/peer-stops-instead-of-repair.md) |
| 18 | One-core peers are not ready after a kill | Speed only, by one seed of the model | [delivery-chains](delivery-chains.md) |
| 19 | Large query results close the session | Fixed | [bug-large-queries-close-session](bugs/large-queries-close-session.md) |
| 20 | Unexplained latencies | Speed only, not examined | [gateway-http2](gateway-http2.md), [single-machine-measurements](single-machine-measurements.md) |
| 21 | A thousand clients time out or starve | Speed only, by one scaled run of each case | [cold-clients-and-lagging-members](cold-clients-and-lagging-members.md) |
| 22 | Delivery failover misses its limits | Fixed on 25 seeds | [bug-peer-connection-count](bugs/peer-connection-count.md) |
| 23 | The slower signature provider only warns | Speed only | [release-check](release-check.md) |
| 24 | Recovery took 46 s after a power loss | Speed only, not examined | [reference-runs](reference-runs.md) |
| 25 | Slow snapshots are released after 30 minutes | Fixed. Slow signers and the restarting download are speed only, by reading. | [bug-slow-snapshot-never-ends](bugs/slow-snapshot-never-ends.md) |
| 26 | An orderer's damaged block is never rewritten | Fixed. Pruning still waits for the peers' reports, which protects the only copy. | [bug-damaged-payload-log](bugs/damaged-payload-log.md) |
| 27 | A slow first start | Speed only, not examined | [warm-up](warm-up.md) |
| 28 | Blocking calls outlast a request | Fixed | [bug-slow-calls-outlast-request](bugs/slow-calls-outlast-request.md) |
| 29 | Replaced nodes, lost keys, frozen records | The first is fixed. The others are impossible to fix, by argument. | [bug-outdated-updates-file](bugs/outdated-updates-file.md), [bug-governance-limits](bugs/governance-limits.md) |
| 30 | A forged shortfall shows late | Fixed | [bug-forged-shortfall-shows-late](bugs/forged-shortfall-shows-late.md), [bug-forged-adjustment](bugs/forged-adjustment.md) |
| 31 | A restarted peer answered one block lower | Refuted for today's code, by reading and a scripted test. The original cause stays inferred. | [chaos-and-promise-check](chaos-and-promise-check.md) |
| 32 | An empty first page | Refuted by reading: the page has a cursor. Not measured again. | [report-indexes](report-indexes.md) |
| 33 | Both operations of a race committed | Refuted by reading: `SimulatedRun` executes calls serially. | [load-generator](load-generator.md) |
| 34 | `80.000` becomes 80,000 | Fixed | [bug-import-guesses-notation](bugs/import-guesses-notation.md) |
| 35 | Gaps in exactly-once | Fixed. Old references still rest on the own peers' index, where reading found no wrong answer. | [bug-generated-reference-applies-after-rejection](bugs/generated-reference-applies-after-rejection.md), [bug-version-1-reference-applies-twice](bugs/version-1-reference-applies-twice.md) |
| 36 | Gaps in the audit | Fixed. A report index that the audit cannot compare gets a warning. | [bug-audit-trusts-index-entries](bugs/audit-trusts-index-entries.md), [bug-audit-skips-indexes](bugs/audit-skips-indexes.md), [bug-audit-passes-uncompared-nodes](bugs/audit-passes-uncompared-nodes.md), [bug-audit-passes-damaged-copies](bugs/audit-passes-damaged-copies.md) |
| 37 | Forked or cut-off peers keep serving | Fixed. Several members that are cut off together still answer at their last height. | [bug-alarms-stop-nothing](bugs/alarms-stop-nothing.md), [bug-cut-off-peer-stays-ready](bugs/cut-off-peer-stays-ready.md) |
| 38 | Block time steps back | Fixed | [bug-audit-fails-after-time-steps-back](bugs/audit-fails-after-time-steps-back.md), [bug-daily-position-after-step-back](bugs/daily-position-after-step-back.md) |
| 39 | Unchecked answers; console previews | Fixed. Impossible to fix: the duplicate guard across browsers. | [bug-false-rejection](bugs/false-rejection.md), [bug-console-review-binds-nothing](bugs/console-review-binds-nothing.md), [bug-console-repeat-in-another-unit](bugs/console-repeat-in-another-unit.md) |
| 40 | Equal operations; a single endorser | The first is fixed. Impossible to fix: under a policy of one member, nobody else executes the call. | `KeyClaimsTest` |
| 41 | A member exceeds its share | Fixed: large transactions stopped the others. Limits by decision: the quota's excess and an own orderer's bypass, which need a new submission protocol; three attempts without one took an honest member's quota. The rest is speed only, by reading. | [bug-large-transactions-evade-the-throttle](bugs/large-transactions-evade-the-throttle.md), [one-member-and-the-others](one-member-and-the-others.md), [bug-quota-exceeded-across-orderers](bugs/quota-exceeded-across-orderers.md), `LedgerQuotaTest` |
| 42 | Deleted keys are outside the read budget | Fixed against one member. Three together can still slow blocks with deleted grain keys. | [bug-deleted-keys-slow-blocks](bugs/deleted-keys-slow-blocks.md) |
| 43 | Snapshot mode replays | Fixed | [bug-snapshot-mode-replays](bugs/snapshot-mode-replays.md) |
| 44 | Reports refuse some heights | Fixed | [bug-report-heights-across-upgrades](bugs/report-heights-across-upgrades.md), [bug-reports-refuse-large-states](bugs/reports-refuse-large-states.md) |
| 45 | Documented times are exceeded | Speed only, not examined | docs/reference/performance.md |
| 46 | An unconfirmed credit of version 1 | Impossible to fix: the stored terms of a paid and an unpaid credit are equal. That a credit reserves no cash is a documented rule. | [bug-colluders-take-pledged-title](bugs/colluders-take-pledged-title.md), `VersionOneRecordsTest` (EF) |
| 47 | The network's name; a license text | The name is fixed. The missing license is refuted: `distribution/src/licenses/aws-lc.txt`. | [bug-operator-commands](bugs/operator-commands.md) |
| 48 | Inputs that are not fuzzed | Fixed; the new tests found three defects. | [bug-malformed-content-behind-checksums](bugs/malformed-content-behind-checksums.md) |
| 49 | Loosened tests | Restored | [loosened-checks](loosened-checks.md) |

## Leads

Testers, which are models, listed these without reproducing them. "Fixed (read)" means that a model found the lead
covered by an earlier fix, in the code or the journal, and ran nothing. [open-leads](open-leads.md) has the unsettled ones.

| Lead | Status | Journal or test |
|---|---|---|
| Ordering: a start without headers; a close inside a callback; a gap after a shrink; `active` without a read quorum | Fixed (read) | [bug-start-loads-all-batches](bugs/start-loads-all-batches.md), [bug-catch-up-closes-running-plugin](bugs/catch-up-closes-running-plugin.md), [bug-missed-shrink-stops-catch-up](bugs/missed-shrink-stops-catch-up.md) |
| Ordering: other triggers of the halt after an orderer's own vouch | Refuted in the simulator | `selfVouchedOrdererEntersAnEpochWithANewPeer` |
| Ordering: lying marker holders; a vouch ends at an update; a blocked orderer is `current` | Fixed | [bug-lying-marker-holders](bugs/lying-marker-holders.md), [bug-missed-peer-replacement](bugs/missed-peer-replacement.md), [bug-lost-peer-blocks-continuation](bugs/lost-peer-blocks-continuation.md) |
| Ordering: only 5 s for reachable peers to answer | Refuted by reading: markers or a vouch accept the disk first, and late answers count |  |
| Ordering: an isolated orderer stays `ready` | Fixed | [bug-isolated-orderer-is-ready](bugs/isolated-orderer-is-ready.md) |
| `raft`: ready below a confirmed height; a marker beyond the disk; discarded records; the election cap; the flush index | Fixed (read) | [bug-ready-below-confirmed-height](bugs/ready-below-confirmed-height.md), [bug-raft-catch-up-marker](bugs/raft-catch-up-marker.md), [bug-stale-suspension-records](bugs/stale-suspension-records.md), [bug-slow-fsync-prevents-elections](bugs/slow-fsync-prevents-elections.md) |
| `raft`: a kill after a truncation; the writer outlives a close | Fixed | [bug-raft-truncation-below-marker](bugs/raft-truncation-below-marker.md), [bug-raft-writer-outlives-close](bugs/raft-writer-outlives-close.md) |
| `raft`: a short segment; a deadlock at a close; a refused value | Fixed (read) | [bug-raft-short-segment](bugs/raft-short-segment.md), [bug-raft-close-deadlock](bugs/raft-close-deadlock.md), [bug-raft-refused-value-stops-leader](bugs/raft-refused-value-stops-leader.md) |
| `raft`: an asymmetric partition; restores under load | Not reproduced, in 9 one-way cuts and two restores |  |
| Peer: a status watch; a site streams from itself; an absent archive; cut segments | Fixed (read) | [bug-watch-stops-peer](bugs/watch-stops-peer.md), [bug-site-streams-from-itself](bugs/site-streams-from-itself.md), [bug-absent-archive-discards-state](bugs/absent-archive-discards-state.md) |
| Peer: an unordered update; a forged header; one claim discards the state; a liar's median; the throttle; an unreadable status index | Fixed | [bug-recovery-adopts-unordered-update](bugs/recovery-adopts-unordered-update.md), [bug-forged-header-ends-replay](bugs/forged-header-ends-replay.md), [bug-one-claim-discards-state](bugs/one-claim-discards-state.md), [bug-slow-snapshot-never-ends](bugs/slow-snapshot-never-ends.md), [bug-unreadable-status-index](bugs/unreadable-status-index.md) |
| Peer: readers outlive the ledger | Refuted by reading: the services join them first |  |
| Peer: the signature providers differ on keys of mixed order | Refuted on 200 signatures |  |
| Peer: an exception in a timer vanishes | Not reproduced: no input that throws is known |  |
| Peer: the version cache; base tables; mapped index generations; a full response | Speed or space only, by reading |  |
| Backup: copies before it checks; `lost+found`; evicted snapshots; overlaps after a backfill | Fixed | [bug-refused-backup-changes-files](bugs/refused-backup-changes-files.md), [bug-slow-snapshot-never-ends](bugs/slow-snapshot-never-ends.md), [bug-overlap-within-archive](bugs/overlap-within-archive.md) |
| Backup: a backfill fills the disk; a backup of 0.1.0; a killed restore | Fixed (read) | [bug-backfill-fills-disk](bugs/backfill-fills-disk.md) |
| Backup: a partly fetched snapshot; an unverified merged run | Speed only, by reading |  |
| `restore` does not lock the backup | Refuted by reading: it verifies its copy |  |
| Audit: a missing chunk; a deleted segment; unreadable headers | Fixed | [bug-audit-passes-damaged-copies](bugs/audit-passes-damaged-copies.md) |
| Audit: a truncated archived `.offsets`; a run during a backfill | Refuted: the peer rebuilds that file; the second by reading | `StoredCopiesTest` |
| Governance: a removed node's TLS key; retired roots; `member sync`; the quorum probe; hidden order; `member renew` | Fixed | [bug-leaked-tls-keys](bugs/leaked-tls-keys.md), [bug-peer-misses-root-rotations](bugs/peer-misses-root-rotations.md), [bug-operator-commands](bugs/operator-commands.md) |
| Commands: `cluster down`; temporary key files; YAML text; a damaged JAR; a warm-up on a full disk; the systemd unit (not run) | Fixed | [bug-operator-commands](bugs/operator-commands.md) |
| Proofs: memos of 0.2.0; a forged identity transaction | Fixed | [bug-proof-claims-too-much](bugs/proof-claims-too-much.md) |
| `proof export` fails during faults | Fixed | [bug-proof-export-keeps-dead-relay](bugs/proof-export-keeps-dead-relay.md) |
| Clients: one UNKNOWN is final; a falling height; unsent responses; a lost callback; a revoked identity's cached block | Fixed (read) | [bug-unknown-status-becomes-404](bugs/unknown-status-becomes-404.md), [bug-height-falls-after-report](bugs/height-falls-after-report.md), [bug-unfinished-http2-streams](bugs/unfinished-http2-streams.md), [bug-rejected-callback-loses-outcome](bugs/rejected-callback-loses-outcome.md), [bug-stale-enrollment-allows-reads](bugs/stale-enrollment-allows-reads.md) |
| Memory: replaced subscriptions; status watches; foreign responses | Fixed (read) | [bug-replaced-block-streams](bugs/replaced-block-streams.md), [bug-outage-exhausts-gateway-heap](bugs/outage-exhausts-gateway-heap.md), [bug-unbounded-foreign-responses](bugs/unbounded-foreign-responses.md) |
| Clients: a wrong expiry height | Fixed: only a handle gives `expired` | [bug-wrong-expiry-height](bugs/wrong-expiry-height.md) |
| Gateway: `/healthz` in a flood; `+` in a key; a half-closed client | Fixed | [bug-flood-fails-health-check](bugs/flood-fails-health-check.md), [bug-plus-sign-cancels-another-key](bugs/plus-sign-cancels-another-key.md), [bug-half-closed-client](bugs/half-closed-client.md) |
| Grain: a loan opened at its maturity; enforcement without a turn; a correction's message; 10,001 accounts; a slow page | Fixed | [bug-loan-opened-at-maturity](bugs/loan-opened-at-maturity.md), [bug-read-loses-turn-among-deltas](bugs/read-loses-turn-among-deltas.md), [bug-correction-misstates-stock](bugs/correction-misstates-stock.md), [bug-reports-refuse-large-states](bugs/reports-refuse-large-states.md) |
| Grain: overflow in pounds; the wall clock in reports; proofs after a departure | Fixed (read) | [bug-weight-rounded-twice](bugs/weight-rounded-twice.md), [bug-report-wall-clock](bugs/report-wall-clock.md), [bug-members-of-a-height](bugs/members-of-a-height.md) |
| Grain: a flood of rejected calls at a hot key | Refuted in a simulation: a delta waits at most 7 blocks | `KeyClaimsTest` |
| Ordering: `resumeIndex` applies to another decision | Refuted as a loss or a fork | `BlockAssemblerTest` |
| Peer: liars of a later set of orderers forge blocks | Fixed. Impossible to fix, by argument: a faulty quorum of the former set. | [bug-liars-of-a-later-set-sign-headers](bugs/liars-of-a-later-set-sign-headers.md) |
| Peer: `BackgroundWriter` reports late; attestations share a thread | Refuted, and speed only, both by reading |  |
| A forged result fails its whole request | Fixed | [bug-malformed-result-fails-request](bugs/malformed-result-fails-request.md) |
| `proof export` ignores its timeout | Fixed | [bug-proof-export-ignores-timeout](bugs/proof-export-ignores-timeout.md) |
| A concurrent `member sync`; a hidden recovery key; `doctor`'s network ID | Fixed (read) | `MemberFilesTest`, `ChecksTest` |
| Orderers: forged blocks with an outdated `updates.bin`; an unwitnessed repair; an unknown format | Fixed | [bug-orderer-trusts-too-few-signers](bugs/orderer-trusts-too-few-signers.md) |
| Orderers: a wait for a lost one's height; errors in the log at a replacement | Fixed | [bug-lost-orderers-height](bugs/lost-orderers-height.md), [bug-removed-orderer-logs-errors](bugs/removed-orderer-logs-errors.md) |
| Orderers: a peer shows the longer, discarded chain | Fixed: the operators record the kept height. | `DiscardedChainScenarioTest`, [bug-discarded-chain-stops-orderers](bugs/discarded-chain-stops-orderers.md) |
| Orderers: damage around the pruning point; a hung disk when idle; `raft` elections with slow disks | Fixed | [bug-damaged-header-stays](bugs/damaged-header-stays.md), [bug-idle-orderer-misses-hung-disk](bugs/idle-orderer-misses-hung-disk.md), [bug-idle-time-resets-slowness-backoff](bugs/idle-time-resets-slowness-backoff.md) |
| Three of four `bft` orderers wait after the upgrade from 0.2.0 | A necessary wait, reproduced by stopping the peers first. 0.2.0 then suspended its markers and voted without any, so nothing confirms the disks. A vouch ended the wait. Three runs with active markers resumed, and so did this release after the same stops. |  |
| Orderers: a stalled catch-up ignores the peers; a slow start after a truncation | Fixed | [bug-lagging-orderer-ignores-peers](bugs/lagging-orderer-ignores-peers.md), [bug-truncated-headers-delay-start](bugs/truncated-headers-delay-start.md) |
| Orderers: a missed removal or move; 64 unrepairable blocks; a vouch at an added orderer; a lost pruning point | Fixed | [bug-orderer-without-quorum-ignores-peers](bugs/orderer-without-quorum-ignores-peers.md), [bug-unrepairable-blocks-prevent-repairs](bugs/unrepairable-blocks-prevent-repairs.md), [bug-early-vouch-keeps-lost-batch](bugs/early-vouch-keeps-lost-batch.md), [bug-lost-pruning-point-fails-audit](bugs/lost-pruning-point-fails-audit.md) |
| Peers wait for blocks that a vouch gave up | Open. The status names the remedy. | `OrdererFaultTest` (EF), [bug-peers-wait-for-given-up-blocks](bugs/peers-wait-for-given-up-blocks.md) |
| An orderer fetches the whole ledger before it prunes | Refuted by reading: it prunes every 5 s during the fetch |  |
| Peers: two liars halt a stale peer; an update of a discarded chain; stale proposals; a clock far ahead | Fixed. Stale proposals need a documented manual step. | [bug-liars-halt-a-stale-peer](bugs/liars-halt-a-stale-peer.md), [bug-recovery-learns-discarded-update](bugs/recovery-learns-discarded-update.md), [bug-discarded-update-makes-proposals-stale](bugs/discarded-update-makes-proposals-stale.md), [bug-clock-ahead-after-halt](bugs/clock-ahead-after-halt.md) |
| Peers: ready with an expired certificate; unbounded filters; the warm-up's ports | Fixed | [bug-expired-peers-stay-ready](bugs/expired-peers-stay-ready.md), [bug-reference-filters-grow](bugs/reference-filters-grow.md), [bug-warm-up-takes-node-port](bugs/warm-up-takes-node-port.md) |
| Calls stay unresolved after the bundle limits fall | Fixed | [bug-lowered-bundle-limit](bugs/lowered-bundle-limit.md) |
| A loan request of 0.2.0 pledges other goods | Fixed | [bug-old-loan-request-pledges-other-goods](bugs/old-loan-request-pledges-other-goods.md) |
| Commands: `member renew` without the signing key; a truncated `node.log` | Fixed | [bug-renewal-without-signing-key](bugs/renewal-without-signing-key.md), [bug-truncated-node-log](bugs/truncated-node-log.md) |
| A contended rejection that branches on a failed delta's value is false | Fixed | [bug-rejection-branches-on-delta-value](bugs/rejection-branches-on-delta-value.md) |
| Console: a member without its role; a cleared filter | Fixed | [bug-console-member-fields](bugs/console-member-fields.md) |
| Console: the Party filter of correspondents; an expired presentation | Fixed | [bug-console-correspondents-and-expired-credit](bugs/console-correspondents-and-expired-credit.md) |
| H16: admin tokens get 403 after a rotation | Fixed | [bug-rotation-refuses-admin-tokens](bugs/rotation-refuses-admin-tokens.md) |
| A repeat is refused after a lowered limit | Fixed | [bug-repeat-exceeds-lowered-limit](bugs/repeat-exceeds-lowered-limit.md) |
| `config submit` omits removed nodes | Fixed | [bug-submit-omits-removed-nodes](bugs/submit-omits-removed-nodes.md) |
| A contended rejection outlives a deleted key | Fixed | [bug-rejection-outlives-deleted-key](bugs/rejection-outlives-deleted-key.md) |
| A transaction fails for 10 s after a peer's kill | One possible cause is fixed | [bug-operation-waits-for-one-witness](bugs/operation-waits-for-one-witness.md) |
| A start deletes a reference run with a damaged page | Fixed | [bug-damaged-reference-run-is-deleted](bugs/damaged-reference-run-is-deleted.md) |
| A snapshot ignores a halt or an earlier head; evicted heads; heads of a later configuration | Fixed | [bug-snapshot-skips-shown-heads](bugs/snapshot-skips-shown-heads.md) |
| A paused sibling stalls the snapshot check | Fixed | [bug-paused-sibling-stalls-snapshot-check](bugs/paused-sibling-stalls-snapshot-check.md) |
| An offline block hides a fork from the snapshot check | Fixed if enough other members have the block online; otherwise open, with an expected-to-fail test | [bug-offline-block-hides-fork-from-snapshot](bugs/offline-block-hides-fork-from-snapshot.md) |
| An idle peer keeps a damaged state table; a damaged segment header stays | Fixed | [bug-damage-outlasts-the-fault-test](bugs/damage-outlasts-the-fault-test.md) |
| One member can forge the snapshot of `fetch-snapshot` | Fixed | [bug-admin-counts-as-snapshot-signer](bugs/admin-counts-as-snapshot-signer.md) |
| A reference run with a damaged header needs its blocks | Open, with an expected-to-fail test; no fix was built | [bug-damaged-reference-run-is-deleted](bugs/damaged-reference-run-is-deleted.md) |
| A peer commits blocks that contradict an earlier head | Fixed | [bug-earlier-head-is-not-compared](bugs/earlier-head-is-not-compared.md) |
| Reference runs: holders above the span; a repair above the ledger | Fixed | [bug-reference-run-exceeds-its-span](bugs/reference-run-exceeds-its-span.md), [bug-run-repair-above-ledger-stops-peer](bugs/run-repair-above-ledger-stops-peer.md) |
| Backups: missing first blocks; damaged network files | Fixed | [bug-audit-passes-backup-without-first-blocks](bugs/audit-passes-backup-without-first-blocks.md), [bug-backup-update-omits-first-blocks](bugs/backup-update-omits-first-blocks.md), [bug-backup-copies-damaged-network-files](bugs/backup-copies-damaged-network-files.md) |
| The audit passes an absent disk; `daily_position` hides an offline block | Fixed | [bug-audit-passes-absent-disk](bugs/audit-passes-absent-disk.md), [bug-index-retry-hides-offline-block](bugs/index-retry-hides-offline-block.md) |
| The audit passes backups that `restore` refuses, and omits a dangling node | Fixed | [bug-audit-passes-unrestorable-backups](bugs/audit-passes-unrestorable-backups.md) |
| The audit skips the block summary and the request hashes | Fixed, except for deletions below a checkpoint and another host's block summary | [bug-audit-skips-summary-and-request-hashes](bugs/audit-skips-summary-and-request-hashes.md) |
| The audit fails a ledger of 0.1.0 with an overdraft | Fixed | [bug-audit-expects-holder-of-failed-delta](bugs/audit-expects-holder-of-failed-delta.md) |
| `TrustRule` counts members without peers | Needed for safety, by argument | [members-without-peers](members-without-peers.md) |
| A ledger reopened in `HistoryRecoveryTest` | No bug: it aligns a returned archive | [bug-stop-during-reopening-is-fatal](bugs/stop-during-reopening-is-fatal.md) |
| Two orderers restored across an update: one confirms the other's old disk | Fixed; shown only in simulated time | [bug-provisional-request-confirms-later-epoch](bugs/provisional-request-confirms-later-epoch.md), [bug-ended-epoch-confirms-stored-markers](bugs/ended-epoch-confirms-stored-markers.md) |
| The first `daily_position` after an upgrade takes many minutes | Fixed | [bug-initial-values-read-whole-chunks](bugs/initial-values-read-whole-chunks.md) |
| A rejection is truncated without a marker | Fixed | [bug-truncated-rejection-message](bugs/truncated-rejection-message.md) |
| A rejection that scans a hot key is not settled | Fixed for up to 16 present rows. Other scans can still end as a conflict, which is no wrong answer. | [bug-scanning-rejection-gets-no-turn](bugs/scanning-rejection-gets-no-turn.md) |
| A cancellation ignores a late admin key | Fixed | [bug-cancellation-ignores-late-admin-key](bugs/cancellation-ignores-late-admin-key.md) |
| `config submit` omits a node that is replaced under its name | Fixed | [bug-submit-omits-replaced-node](bugs/submit-omits-replaced-node.md) |
| A repeat is refused after 0.2.0 lowered both byte limits | Fixed | [bug-repeat-exceeds-limit-lowered-before-upgrade](bugs/repeat-exceeds-limit-lowered-before-upgrade.md) |
| Orderers: headers lost twice; damage that all others have pruned; a read error; a damaged source across a gap | Fixed | [bug-orderer-repairs-only-from-orderers](bugs/orderer-repairs-only-from-orderers.md), [bug-read-error-stops-orderer](bugs/read-error-stops-orderer.md), [bug-gap-request-keeps-damaged-source](bugs/gap-request-keeps-damaged-source.md) |
| `bft`: only the moved orderer has the block that moved it | Fixed if a peer has that block; shown only in simulated time | [bug-unfinalized-update-ignores-peers](bugs/unfinalized-update-ignores-peers.md) |
| An orderer that missed its removal requests blocks at every tick | Speed only: 4 requests a second in a simulation, and it is not ready | `MissedUpdateScenarioTest` |
| Failing repairs back off the sources of a catch-up | Speed only: the backoff is at most 8 s, and a simulated catch-up ended within 10 s | `BlockRepairTest` |
| `bft` changes its leader with fsyncs of 1.5 s | Speed only: in a simulation, each of 30 blocks was final after 4 to 14 s, and the last view was 22 | `SlowDiskScenarioTest`, [bug-idle-time-resets-slowness-backoff](bugs/idle-time-resets-slowness-backoff.md) |
| The grace period of `raft` survives idle time | Speed only, by reading: it delays the replacement of a slow leader by at most 128 s, and not that of a dead one | docs/reference/raft.md |
| A rival's flood of rejected calls cut a holder's rate from 28 to 6 a second | Speed only. That run was not repeated; in three like it with an installed contract, no change of the key was refused. | [bug-scanning-rejection-gets-no-turn](bugs/scanning-rejection-gets-no-turn.md) |
| A peer that missed an enrollment ends event streams | Fixed | [bug-lagging-peer-ends-event-stream](bugs/lagging-peer-ends-event-stream.md) |
| A restarted quorum halts after one orderer missed a change of its own peers | Fixed under `bft`. Under `raft` the wait stays, since a fix allowed a fork. | `RestartScenarioTest`, [bug-holder-missed-own-peer-change](bugs/holder-missed-own-peer-change.md) |
| A lagging own peer fails `proof export` | Fixed | [bug-lagging-relay-fails-proof-export](bugs/lagging-relay-fails-proof-export.md) |
| Stock lists the current sites at an earlier height | Fixed | [bug-console-sites-ignore-height](bugs/console-sites-ignore-height.md) |
| The console's filters omit former members | Fixed | [bug-console-filters-omit-former-members](bugs/console-filters-omit-former-members.md) |
| A denied stream continues at a lagging peer | Fixed | [bug-denied-stream-reads-lagging-peer](bugs/denied-stream-reads-lagging-peer.md) |
| An import checks its rows against a lagging peer | Fixed | [bug-import-reads-lagging-peer](bugs/import-reads-lagging-peer.md) |
| `config submit` is slow with a cut-off own peer | Speed only: 20 s instead of 4 s in one pair of real runs, and the rotated key then worked. By reading, it polls the lagging peer until that is no longer ready. | `Member.fetchConfiguration` |
| A stream with a revoked certificate never ends | As documented: in a real run it got no later event, and reported that it reconnects. By reading, the transport never answers `GetHead` with `PERMISSION_DENIED`. | docs/reference/events.md |
| A delta that fails only at validation is final, although its function would have caught `DeltaRejection` | No bug, by reading: `ContractContext.add` and docs/reference/sdk.md state that outcome |  |
| The upgrade steps from 0.1.0 omit a renewal | Fixed | [bug-upgrade-steps-omit-renewal](bugs/upgrade-steps-omit-renewal.md) |
| `doctor` checks an outdated configuration | Fixed | [bug-doctor-checks-outdated-configuration](bugs/doctor-checks-outdated-configuration.md) |
| `restore` refuses a later member's old backup, or one that is being updated, with a false cause | Fixed | [bug-restore-lacks-updates-of-old-backup](bugs/restore-lacks-updates-of-old-backup.md), [bug-restore-overlaps-backup](bugs/restore-overlaps-backup.md) |
| `holdings` and `collateral` have another row order at another peer | No bug, by reading: below a peer's scan the order is by key, and a cursor keeps its order after a failover | `PageSourceTest.cursorContinuesAtAPeerWhoseIndexIsLater` |
| `audit --write-summary` exits with 0 for a damaged peer | No wrong verdict: on real processes, the audit that read the summary failed and named the block | docs/reference/audit.md |
| `backup` keeps a damaged header of a sealed segment | Fixed | [bug-backup-keeps-damaged-segment-header](bugs/backup-keeps-damaged-segment-header.md) |
| A peer that has missed a revocation serves its older blocks | Impossible to fix while a peer answers reads without a quorum. It has no block from after the revocation. | [bug-denied-stream-reads-lagging-peer](bugs/denied-stream-reads-lagging-peer.md) |
| `events` of an earlier release keeps running after the activation | Cannot be fixed from this release, by reading. That code ends a stream only at a denial by a peer whose head it can read, and peers refuse it the head, so that its gateways become unready. It prints the cause, and its cursor passes no event. | docs/reference/upgrade.md |
| A bank's import reads `correspondents` without retries | Refuted by reading: the reader repeats a report until its timeout, also at a lagging history. | `PeerCaller.callPeer` |
| A gateway ends event streams during `--drain-delay-s` | Fixed (read) | [bug-stop-truncates-accepted-responses](bugs/stop-truncates-accepted-responses.md) |
| The history's pacer ignores the processes of installed contracts | No hang, by reading: they lower the measured idle time, like any other process. The history then keeps only its share of the 40% for Java threads, and pauses once commits are 100 ms behind. | docs/reference/history.md |
| With an old encryption key lost for good, a new peer never takes a sibling's complete balance run | True, by reading, unless it copies runs for a long gap. As documented, the affected accounts are `UNAVAILABLE` at that peer, and its status names the key. No balance is wrong. Not changed. | docs/reference/member-indexes.md |
