# The promise check before release 0.4.0

Model-tested, by a model that wrote none of the product. The [reference page](../docs/reference/promise-check.md) describes the checker's load, rounds and checks.
It replaces a private checker for 0.3.0, whose model took its amounts from the ledger. Those are now encrypted, so this model takes them from the clients' requests.

**One promise is broken:** [an approval in flight commits after its requester's revocation](bugs/approval-outlasts-revocation.md). It is a known issue. No run broke another.

## Promises

| Source | Promise | Check |
|---|---|---|
| Brief | No two correct peers differ in a block or flag. | `agreement`, `audit` |
| Brief | A commit is valid in an ordered block, and survives every crash. | `durability`, `outcomes`, against blocks that are read after the last fault |
| Brief | A transaction is applied only with its endorsements and unchanged reads, and never partly or twice. | `validity` replays all valid ones serially; `at_most_once`; `audit` for the endorsements |
| Brief | Reads are from a committed prefix. Without a quorum or an endorser, work waits and nothing diverges. | `queries`, `heights`, `real_time_order`, `outages` |
| `promises.md` | A rejection is true at its height, a refused call applies nothing, and a repeat gets the same outcome. | `rejections`, `definite_failures`, `outcomes` |
| `promises.md` | Events have no gap, and nodes return unattended. | `events`, `availability`, `error_codes` |
| `confidentiality.md` | Only its readers get an amount, a balance or a rejection's arguments. A confined identity gets only its customer's. | `secret_fields`, `markers_in_answers`, `markers_in_files` |
| `confidentiality.md` | A restart or failover costs a retry, never an overdraft. | `overdrafts`, on two nearly empty accounts |
| `member-indexes.md` | A member that has only its keys recovers its balances. | The round `erased_member`, then `queries` and `reports` |
| `atomic-transactions.md` | All operations apply or none, each on the changes of the earlier ones. | `atomic_deals`, `rejections`, `reports` |
| `loans.md` | Shares, the grace period, disputes and votes decide when collateral moves. | `loans`, `rejections` |
| `loans.md` | A dispute needs no peer of the bank, and an enforcement none of the borrower. | The round `loan_parties` |
| `limits.md` | No transaction exceeds its identity's limits. An approval is a second identity's, and applies once. | `limits`, `approvals`, `at_most_once` |
| `history.md` | All pages of a report show the state at one height or time, also after a crash or a lost history. | `reports`, `report_times` |
| `upgrade.md` | Both releases work together, a member can go back, an operation in flight commits once, and open agreements continue. | All checks across `--upgrade-from`; `activation` |

## Runs of the release

All ran 76b9eb51, the last commit with a change of code, with 7 orderers, 10 peers and 13 gateways. Each passed all checks.
The machine had 32 cores and also ran other jobs, such as the test suite; each run had 10 of them, and the one with liars shared those 20.

| Run | Seed | Faults | Write requests | Valid (before the activation) | Rejected | Atomic | Loans | Approvals (raced) | Queries; pages | Events | Load average: mean, highest |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `bft`, all rounds | 11 | 48 | 25,042 | 17,896 | 3,402 | 914 | 60 | 269 (18) | 3,731; 3,396 | 107,376 | 52, 69 |
| `raft`, all rounds | 12 | 51 | 25,563 | 18,477 | 3,167 | 995 | 57 | 271 (21) | 3,591; 3,298 | 110,862 | 52, 69 |
| `bft`, upgrade from 0.3.0 | 13 | 68 | 26,183 | 18,706 (14,145) | 3,657 | 189 | 71 | 57 (12) | 3,837; 3,275 | 112,236 | **76, 101** |
| `raft`, upgrade | 14 | 67 | 28,311 | 20,126 (15,463) | 4,102 | 165 | 74 | 39 (3) | 3,867; 3,351 | 120,756 | **76, 101** |
| `bft`, upgrade | 16 | 57 | 24,735 | 17,574 (12,250) | 3,545 | 231 | 68 | 59 (4) | 3,469; 2,929 | 105,444 | **97, 164** |
| `raft`, upgrade | 17 | 60 | 24,442 | 17,399 (12,773) | 3,531 | 202 | 73 | 60 (5) | 3,574; 3,059 | 104,394 | **97, 164** |
| `bft`, two liars | 15 | 21 | 12,380 | 8,695 | 1,644 | 452 | 33 | 137 (15) | 1,970; 1,832 | 52,170 | **76, 101** |

The bold runs shared a starved machine, with 16 to 21% of its CPU time idle on average; the first two had 26%. Seeds 16 and 17 were an attempt at a lower load, so **no upgrade ran on an unstarved machine**. The load is sampled every 15 s.
The upgrades continued with the rounds `bank_failover,collector,erased_member,all_nodes`, or for those two seeds `bank_failover,all_nodes`. The liars were `equivocate+forge_blocks+censor_organization` and `bad_bundles+false_heights`, under
`mixed,bank_failover,collector,quorum,stale_peer,snapshot,all_nodes`. "Raced" counts the known issue. Collectors were at work in every run, and the search found 5,521 to 21,384 markers in their readers' files, and none elsewhere.

## Earlier runs

The load average was up to 130. Where the model was wrong, the same records were checked again after its correction; no run was repeated to make it pass.

| Build | Run | Seed | Valid | Result |
|---|---|---|---|---|
| 68c0dcf5 | `raft`, 3 orderers, one round | 1 | 2,070 | 8 of 55 approvals committed after their request was void. |
| 68c0dcf5 | `raft`, 3 orderers, upgrade | 1 | 8,199 | That, and the checker's errors below. An earlier attempt ended at a wrong JVM option of the checker. |
| 68c0dcf5 | `bft`, all rounds | 1 | 13,956 | The known issue, and the gap in `loans.md` |
| 1341585e | `raft`, all rounds | 2 | 8,624 | The same |
| 1341585e | `bft`, two liars | 3 | 3,017 | The known issue |
| e0c3d738 | `bft`, upgrade | 4 | 21,941 | The known issue |
| 1dd724d0 | `raft`, 3 orderers, 3 peers per member, stale peers | 5 | 7,990 | The known issue, and one error of the model |
| The same | `bft`, liars that censor and withhold | 6 | 5,353 | The known issue |

## What the checker had wrong

| Report | Cause | Change |
|---|---|---|
| Missing deltas and leaks in atomic transactions | An event adds up an account's payments that the member can read, and has one `null` for the rest. | It compares that sum. |
| A repayment with `release=1` after a majority's release | The release frees the receipts, but their shares remain. | The model keeps them. |
| Votes for a bar after `dispute_end` | The contract accepts them while the arbiter's bar holds, which the manual omitted. | The manual and the model say so. The model also follows the manual in allowing `lift` without a dispute. |
| A rejected `request_loan` | An abandoned request followed the redemption of its receipt. | The model requires live receipts. |
| Invalid `loans` reports | Release 0.3.0 has no argument `borrower`. | The workload omits it. |
| Approvals of void requests | The known issue | **The check is weaker:** it fails only an approval that was sent after the enrollment's confirmation, and counts the others. The workload now sends such approvals. |
| Only 2 markers in the readers' files after an upgrade | The history stores an amount as a big integer after its length, which the search lacked. It had found only full balances. A first guess, sums without the opening balance, explained nothing. | The search has that encoding. A leak in that form would have gone unnoticed in the runs of 68c0dcf5. |

Another model [reviewed these changes](changed-tests-0.4.md).

## Not checked

- Lying peers, collectors or clients, and colluding members: so neither rule 5 of confidentiality nor a majority's seizure of collateral.
- Installed contracts, permits, shipments, proofs, CSV files, the replica, batches, previews, and the Java SDK other than through gateways.
- Customers with assets, revocations under load, suspensions, changes of members or nodes, `protect_loan`, tenders and amendments of loans.
- That a 403 or 428 was justified, that sizes do not depend on amounts, and secrets in memory or on the network.
- Power losses, damaged or full disks and clock steps, which [chaos runs](../docs/reference/chaos.md) cover. Lying orderers during an upgrade.
- A single peer's heights, since a gateway does not name the peer that answered. Latency, several sites, and more than about 50 valid transactions a second.

The search of the files took 5 minutes of the 13 in a run with all rounds. It has not been optimized.
