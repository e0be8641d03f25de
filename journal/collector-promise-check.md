# Promise check of collectors, limits and restarts

Model-tested, by a model that wrote none of this code. No run broke a promise. The machine had a load average of 19 to 108 on 32 cores, so no latency was judged.

## Promises

| Promise | Check |
|---|---|
| Exactly once, and no lost commit | Each payment has a unique memo. A confirmed one is in the account statements once, with its ID and height. |
| A failure is final | A payment is absent if a call got `Rejected`, or if none got `Committed` or `Unresolved`. A rejected debit of the contended account exceeds its balance at that height. |
| No overdraft | Twelve SDK instances debit one nearly empty account. No posting leaves a negative balance. |
| Atomic deals | All three payments of a deal are in one transaction, or none is. |
| Limits | Nothing commits above `amount_limit`, outside `functions`, under a wrong key, or above a limit that changes every few seconds. |
| Approvals | Two approvers, the requester and a decline race. At most one transaction applies, and it is an approver's. |
| One client cannot fail another | No permitted operation is `Failed`, although refused ones use the same collector. |
| Reads and reports at a height | Balances equal the statement at their height. The bank's and the owner's statements are equal. |

The checker found each of five faults that were planted in a record.

## Runs

`wuhollow_collector_proposals_total` showed collectors at work in the payment runs, the upgrades and the `bft` chaos run; it was not read in the other two. Every run ended with a passing audit.

| Commit | Plugin | Load | Faults |
|---|---|---|---|
| 61b9cbb7 | `bft` | Payments: 11,183 calls of 24 instances | Kills, pauses, SIGTERM and empty disks of collectors, standbys and the bank's peers; failures of the leader; a kill of all nodes |
| 65df5cd4 | `raft` | 9,235 calls, now with bursts and closed clients | Those kinds, `max_bundle_transactions=5`, and the removal of a collector |
| b34a51fd | `bft` | 5,180 calls | Those kinds, and a new encryption key |
| 3168693d | `raft` | 17,525 calls | Those kinds, and `max_bundle_bytes=16384` |
| 61b9cbb7 | `raft` | `chaos --sdk-instances 36 --rate 80 --seed 41 --rounds 7` | All kinds |
| b34a51fd | `bft` | `chaos --sdk-instances 48 --rate 60 --seed 42 --rounds 6` | `restart-all,power-loss,partition,damaged-file` |
| 65df5cd4 | `raft` | `bench`, 36 instances | A rolling upgrade from 0.3.0, and the activation. Nothing was collected before it. |
| 3168693d | `bft` | `bench`, 48 instances | The same, with a kill of all nodes while both releases ran |
| b34a51fd | `bft`, one orderer | `bench` on 800,000 keys | Four kills before a deleted history had finished its import. Its reports at two heights then equalled another member's. |

The two chaos runs had the option's patch on top of their commits.

## Findings

- No chaos run reached the collectors, since its load had one SDK instance for each organization. `--sdk-instances` does that now, but `ChaosTest` does not pass it.
- A nearly empty account that credits keep refilling rarely rejects. In the last payment run, its 2,508 single debits got no rejection, and 1,083 calls timed out as `CONFLICT` on its reservations.
- After a kill of all nodes, the cold peers refuse part of the backlog as `OVERLOADED` even at 80 operations a second: 509 of 8,007 in the `bft` upgrade, which also restarted seven nodes at once.
- A false lead: six transactions were `BAD_ENDORSEMENT`. All were in the block after the removal of a peer.

## Not tested

Lying orderers or collectors, installed contracts and approvals over HTTP on the collected path, more than two peers per member or several sites, a member's return to 0.3.0,
clients of 0.3.0, TLS rotation, debits that move because a peer is busy, and rates above a few hundred operations a second.
