# Reports, events and replicas under faults and a rolling upgrade

Chaos runs record no reports, events or replicas, and the rolling upgrade had only its authors' tests. A model that wrote none of this
code tested both as a client, on real processes. It found two wrong answers, both in reports of atomic transactions, and none that a fault or the upgrade caused.

## Method

One ledger served the whole test: three members with two peers each, three `raft` orderers, a gateway for each member, and PostgreSQL 15.
Segments had 256 KiB, and were archived. The host was shared, with a load average of 50 to 140.

Nine writers committed 10 to 17 transactions a second, and repeated each request under its `Idempotency-Key` until it was settled. They issued, offered, sold,
transferred, pledged and redeemed receipts, and deposited, withdrew and paid cash. Each member had an account that was nearly empty. After the activation, about half
of the commits were atomic. Two readers asked for random reports and state pages: half at a random height, a fifth at a random time, with random filters and page sizes.

The checker replays the *clients' confirmed requests* in the order of their heights and indexes. It takes only block times from the ledger. Any other effect, such as that of a rejected or
repeated transaction, therefore shows as a difference. With one deposit removed from the record, it reported differences in events, accounts, statements, the state and the replica.
The scripts were in Python, and are not in the repository.

| Phase | Commit | Under load |
|---|---|---|
| Upgrade | 0.3.0 to c3241426 | Node by node. The bank went back to 0.3.0 and forward again. Gateways of both releases, and a new replica beside old peers. The three activation steps, with an open offer, a reversal, a loan request and two open loans. |
| Faults | c3241426 | Peers: SIGKILL; a pause of 15 s; an empty disk, by replay and by snapshot; an old disk, by snapshot; a disk of 0.3.0 after the activation; an old ledger with a newer history, and the reverse; damaged history files; a lost state and balance index. SIGKILL of a replicator and a gateway, and an immediate restart of PostgreSQL. |
| Missing inputs | 326e9d81 on the restarted nodes | A history rebuilt without an earlier encryption key, and one without the first three segments, each also as its member's only running peer. Then the files returned. A paused replicator with a standby, from a height before grain 4. SIGKILL of the leader and both of the bank's peers at once. |
| After the fixes | 4015fbb5 | All histories rebuilt. Then 11 faults: SIGKILL, a pause, damaged files, old and empty disks, a snapshot, a replicator, PostgreSQL and a gateway. |

The record has 18,938 commits, of which 7,045 are atomic, and 6,915 rejections, in 25,788 blocks. Every request was settled, the slowest after 21 s.

## Promises and results

Counts are comparisons with the model, before and after the fixes. None differed.

| Promise | Page | Before | After |
|---|---|---|---|
| All pages show one height, and `height` chooses it | queries | 5,852 | 997 |
| `at` reads after the last block up to that time | queries | 975 | 171 |
| A report includes the client's own commits | queries | 1,886 | 341 |
| `holdings`; `holding_totals` | queries | 596; 659 | 122; 95 |
| `accounts`; `account_statement` with running, opening and closing balances, also for periods across a midnight | queries | 612; 1,164 | 100; 190 |
| `receipt_history`; `daily_position` | queries | 456; 613 | 62; 95 |
| `offers`; the offers of `pending_actions` and their count | queries | 611; 586 | 117; 85 |
| The state at a height | events | 555 | 131 |
| One query of a replica sees the ledger at its height | replica | 635 | 172 |

| Promise | Page | Evidence |
|---|---|---|
| An atomic transaction applies entirely once, or not at all, and each debit is covered after the operations before it | atomic-transactions | All rows above. No balance of the model was negative after any operation. |
| Events come in order without gaps, also across peers and restarts | events | Three streams equal the confirmed commits, with 56,811 comparisons of account deltas. |
| The state and the events from its cursor give a later state | events | The commands `state` and `events`, from height 4,000 to 7,000, across the activation |
| Exactly once, with one writer | replica | The postings of three replicas equal the model's. The standby took over from a paused writer, which then stood by. |
| A damaged history is never served, and a missing input gives `UNAVAILABLE` | history | Statements named the missing key or the first height. They were right again without a restart once the files returned. |
| Members upgrade while the network commits, and can go back. Open agreements continue. | upgrade | The model covers heights from before the upgrade. The old offer, reversal and loans were settled, approved, opened, protected or repaid, the latter four in atomic transactions. |
| A confined identity reads only its customer's amounts | customers | Examples only: reports, a block, and an atomic transaction of two customers |
| The audit holds | audit | It passed at block 16,634 and at the end, with all keys and six peers. |

## Findings

The random load found none of these. They came from 48 scripted transactions, which change one key in several ways or have up to 256 operations, and from the reads after them.

| Finding | Example | State |
|---|---|---|
| `daily_position` put an atomic transaction's net change into one column. | Issue 1,000, split, redeem 50, merge, redeem 10 gave `issued` 0 and `redeemed` +940. | Fixed by 10785c57. Four examples are right once the history is rebuilt. |
| `receipt_history` had one row for a transaction, with only its last operation. | A purchase and a redemption gave `cancelled_offer`, and no sale. `provenance` lacked load-outs. | Fixed by e1d86ea8, and checked by the last phase. |
| A denied request of a confined identity ended its streams, and got all its requests 403 for 2 s. | `GET /state`, then any report | Seen at c3241426. At 326e9d81, the next reports are answered. |
| The replica's `stock_postings` lack a site's first receipt of a commodity. | Postings of 2,447 for a stock of 3,447 | Documented |
| A replica that catches up made one blocking call for each block's secrets. | 25 to 350 transactions a second over blocks of one transaction, on the overloaded host | Not measured again after ca3242c7 |

The audit passed while the totals of `daily_position` were wrong: as documented, it verifies only the checksums of a history's terms, sums and postings.

The checker was corrected twice, and no second party has reviewed that. It expected `null` for another member's balance at heights before the activation, where that is public. It now
accepts `null` or the model's balance, at any height, so it does not check confidentiality. It also counted an offer of the scripted transactions against the model, which omits them.

## Not tested

- `bft`, lost orderer disks, partitions, full disks, power loss, and faults during an activation step
- Members with over two peers, where only some keep a history; a store that is 50,000 blocks behind; block time that steps back
- Installed contracts, calls between contracts and permits; proofs; a restore from a backup
- Opening balances of a genesis; letters of credit, disputes and the other kinds of `pending_actions`; event filters other than `key_prefix`
- High rates, and large states
