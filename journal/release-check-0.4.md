# The release check of 0.4.0

A model that had written none of the release ran the reproductions of earlier bugs, upgrades from all three earlier releases, the
README and the guide, on real processes. It found two new bugs, which are fixed. All runs shared one machine of 32 cores at load
averages of up to about 120, so nothing here is a benchmark. The code was frozen at 76b9eb51.

## Bugs

| Bug | How it was found | Fix and test |
|---|---|---|
| `import payments` paid a row twice if a spreadsheet had saved its reference `OCT-2026` as `Oct-26`. The check only required a letter at the start. | By reading. A cluster then paid a row under each spelling; no spreadsheet was run. | efb00675 refuses such references. `DealPlanTest` failed in 6 cases before. |
| Since dd2affe5, a member that refuses as overloaded and drops a session every 5 s stayed in a transition. The SDK then executed each operation that needs it about 30 times at the own peers. | By reading, then in simulated time: 3,158 of 10,000 operations that did not need that member were refused, and none without the reconnections. | affee784 bounds those retries. `OverloadTest.memberThatRefusesAndReconnectsDelaysOnlyTheOperationsThatNeedIt` |

## Reproductions

The 124 scripts are outside the repository: 114 for bugs that 0.3.0 had fixed, and 10 for bugs that it left open. Each ran twice. One pass of a race shows no fix.

| Commit | Scripts | Fault absent | Present | Not shown |
|---|---|---|---|---|
| 68c0dcf5 | All, unchanged | 119 | 0 | 5 |
| 1dd724d0 | Ordering, peers, operators and governance, with adaptations | 61 | 0 | 1 |
| 76b9eb51 | Clients, contracts, grain, guards, history, sizes and the formerly open ones, with adaptations | 62 | 0 | 0 |

Four of the 119 passes showed nothing, and the exit codes did not reveal that. The clue was "the reads of block 0" in one verdict.

| Script | Problem | Adaptation | Result |
|---|---|---|---|
| `result-line-breaks-forge-events`, `many-events-exhaust-gateway-heap`, `unsigned-transactions-hide-audit-findings` | They passed, but built results for version 1 of the identity contract, which is no longer in force. | Version 2, and each sampled verdict must be `VALID`. The last script's audit then had 1,002 findings instead of 1. | Absent |
| `loan-status-rewrites-starve-tender` | It passes, but `tender_repayment` is retired. | None. [`LoanCollusionTest`](changed-tests-0.4.md#replacements-of-reproduction-scripts) replaces it. | **Not shown** |
| `removed-warehouse-hides-receipts` | A proof of `search` now needs `kind=receipt`. | That argument | Absent |
| `bit-flip-in-report-index-falsifies-reports` | The history has replaced that index. | It flips bits in each of the history's tables, and compares the reports before and after a restart. | Absent; the peer rebuilt the store. |
| `unreadable-report-index-crashes-peer`, `unreadable-report-index-is-never-rebuilt` | Likewise | A page of the largest table fails with EIO. The report is 1,000 rows of `holdings`, because `holding_totals` read none of four middle pages. Height and rows are compared, but not the cursor, which differed between the calls. | Absent; the peer rebuilt the store. |
| `snapshot-keeps-forked-blocks` | Its setup fails, as it did with 0.3.0. | None. `ForkedPeerTest` replaces it. | **Not shown** |

The other scripts' last lines were read, but not their triggers, and their `CONTROL` cases did not run.

## Upgrades

Each network had four members with separate directories, five peers and segments of 16 KiB. Two peers archived. The old release created
balances, a settlement, an open offer, open and requested loans, open and presented credits, a shipment, and references, one of them outside ASCII.
From 0.2.0 on, it added a tender, a rejection, a cancellation, a correction and a reversal. The steps were the changelog's.

- After the activation of the rules and of grain 4, the records and balances were unchanged, and each repeated reference got its first outcome.
  The offer, loans, credits and shipment were then completed, with the expected balances.
- Each old backup passed the audit, was restored, and was updated by `backup`. Reports at the old heights gave the old balances.
- One peer restarted with only its archive, and one with an empty disk. References held, and the audits passed.
- From 0.3.0, nodes restarted one at a time under an old client's deposits. One member went back, and an early activation was refused.

| From | Plugin | To | Old segments offline during the upgrade | Result |
|---|---|---|---|---|
| 0.1.0 | `bft` | 68c0dcf5 | No | Passed |
| 0.1.0 | `raft` | 1dd724d0 | Yes | Passed |
| 0.2.0 | `raft` | c7ad33f1 | No: 0.2.0 fetched them again before the upgrade. | Passed |
| 0.2.0 | `bft` | 76b9eb51 | Yes | Passed |
| 0.3.0 | `raft` | 68c0dcf5 | No | Passed |
| 0.3.0 | `bft` | 76b9eb51 | Yes | Passed |
| 0.1.0, through 0.2.0 and 0.3.0, with records of each | `bft` | 68c0dcf5 | No | Passed, but for a mistake of the script: it asked 0.2.0 to update a backup of 0.1.0. |

The runs after 68c0dcf5 also verified the old release's proofs, and compared two members' events from block 1. Where segments were offline, the peer fetched those blocks again, and the
old files then returned. The `memo` of a receipt that was sold under 0.1.0 changed, as the changelog says.

A further run at dd2affe5 had three members with four peers each, under `raft` and 30 operations a second. It passed through three mixes of releases, one rollback and the
activation. All 9,013 operations committed, and the audit passed with the clients' histories.

## README and guide

| What | Commit | Result |
|---|---|---|
| `demo` in a fresh clone and from the archive, and the README's five commands | 0dbf7f3e, 76b9eb51 | Passed. The demo shows a price and a balance as `null` for the warehouse. |
| Every `sh` block of the guide's 14 pages, with other ports and directories. The pages for members ran in reverse order. | 5f14d6fa, 1a7046f8 | Passed. Five unclear sentences were reported. |
| The guide's steps after the loss of all but the recovery key and the key backup | 5f14d6fa | Passed, once `member init` had `--roles`. |

## Other attempts

- 272 variants of four CSV files, one for each kind, were compared with the imported originals. None was misread, and none crashed the command. 123 gave the same
  result. 15 were refused although their content is equal: decomposed accents, exponents, an unknown column, and other spellings of a time. The other 134 were refused too; their messages were not read one by one.
- An import that waits for approvals survived a changed file and a rotation of the encryption key, and paid once.
- A confined identity got none of its member's amounts from exports or events.
- Atomic transactions could not overdraw an account, debit one that they had frozen, or overflow. A balance above 64 bits was equal in queries, reports and the replica.

## Not run, and left

- The console in a browser, systemd, Kubernetes, gateway tokens and installed contracts across an upgrade, and upgrades of large ledgers.
- The first half of the reproductions, the guide, and an upgrade from 0.1.0 were not repeated at 76b9eb51.
- `import` prints totals without the currency's decimals, such as `USD 300.0`.
- `config show` prints the default minimum periods of loans as 0, which stands for 3 and 14 days.
