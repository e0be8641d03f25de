# Which peer reserves a debit

**Problem.** On the [reference setup](reference-runs-0.4.md), settlements took 1.43 ordered attempts between 60,000 and 112,500 tx/s, and 5,145 were refused after ten conflicts.
The p99 was 2.0 s at 75,000 tx/s, where release 0.3.0 had 0.5 s. The thread samples showed why. A bank's first peer reserved all of its debits, at about 30% of a core.
When that peer was slow, each request chose a peer by itself, so one account's debits were spread over up to four tables. The table that wrote last wins
for as long as it is in use, so nearly every debit elsewhere conflicted, came back, and added load.

The earlier guess was that spreading must go by account, and so needs an endorsement from each of the bank's peers in every bundle. But an account's debits come
from its owner, and a bundle from one member. Spreading by member costs no endorsement.

| Option | Result |
|---|---|
| Each table may spend a share of the balance, and such debits never conflict | Not built. Validators must see when a debit exceeds its share, which tells rivals its ratio to the balance. |
| Any peer executes, and asks one peer for the reservation | Not built. It spreads the CPU time, but one slow peer still delays all of the bank's debits. |
| A fixed peer for each member | Not built. Every bank would have four signers even at low load, which lengthens the root window of a large network. |
| A client stays at one peer until that is slow or busy | Chosen |

**Two clients of one account.** With stickiness alone, a new client starts at the first peer while a busy one has failed over to the second. `DebitFailoverTest` then refuses the
new client's debit after ten conflicts. So a table's ID names its peer, the own peer reports the account's last table to a client that has conflicted, and the client joins it at the second report.
A move for load happens only in the member's second of every seven, by the wall clock. Its clients thus move together, and members one at a time.

**Cost.** A peer that has returned gets no debits back, so a bank can keep a second signer. A correspondent account that several members debit pulls them to one peer.

`run-hot-account` now kills the peer that holds the table, in turn the first and the second. It used to kill the first again, which would no longer be a fault.

**Gain.** In the [second cluster](reference-runs-0.4.md#second-cluster), no operation was refused for conflicts, up to 135,000 offered tx/s. That run had other processors and other changes, and did not alternate with the first.

**Measured.** `run-hot-account 2000 12 2 --block-timeout-ms 350`, 07a171fd and 14fc5bac in turn on 14 of 32 cores, beside `run-live-feeds`. [The new figures](../docs/reference/performance-single-machine.md#one-hot-account) compare with these of 14fc5bac:

| Run | p99, ms | Ordered attempts |
|---|---|---|
| No fault | 459; 421; 597 | 1.000 |
| First kill | 677; 729; 741 | 1.031; 1.025; 1.025 |
| The same peer again | 947; 804; 934 | 1.074; 1.064; 1.065 |

The second kill now takes fewer attempts, but the first one's p99 rose by about 0.3 s. The cause was [the emptying of the account](debit-queue.md#the-last-cents), not the routing.
In one of three new clusters, the first kill caused no conflict (p99 517 ms), and the script's check ended it. Its first warm-up had 1.021 attempts, so the debits had probably moved to the second peer already.
The script assumed that they start at the first. It now asks the peers' metrics, and kills at a random time within the block interval.

## Several clients of one member

**Problem.** On the reference setup, 3,500 debits a second conflicted at 54,000 tx/s through collectors, and 1,240 at 75,000 tx/s without. Each of a member's two or three collectors routes its debits by itself.

**Model.** `ModelDebits` adds the validators' rule to the simulated reference setup. Each second, a tenth of the peers are slowed to about half. The table has the share of debits that conflict with three clients for each member at 70,000 tx/s, for 30 s, by seed.

| Change | Conflicts, % |
|---|---|
| None | 9.8; 6.8; 7.7 |
| A: after two moves, tolerate a slower peer for 30 s | 8.0; 9.1 |
| B: a hedge goes to the peer of the later debits | 14.2; 7.8 |
| C: join a later peer only after 1.5 s, and join again after 1 s instead of 3 | 7.5; 7.7 |
| Always tolerate a slower peer | 8.3; 8.8; 5.2 |
| That, B and C | 2.3; 3.0; 3.4 |
| A, B and C, and later hedges | 4.5; 5.1 |

No change gains by itself. Two clients that each lose some accounts join each other, and so swap; without the wait of 1.5 s, the other changes together left 7.7 to 11.9%. Always tolerating a slower peer was best, but would
delay the failover from one slow peer at low load. A, B and C were chosen. A client below 20 debits a second joins at once, since it would otherwise use up its ten attempts.

| Clients for each member, tx/s; 60 s | Conflicts before, % | After | p99 before, ms | After |
|---|---|---|---|---|
| 3; 70,000 | 12.2; 9.2; 9.4 | 3.9; 4.2; 3.4 | 1,395; 1,148; 1,078 | 822; 821; 785 |
| 2; 75,000 | 5.2; 8.0; 7.3 | 3.0; 2.8; 2.1 | 930; 1,108; 1,077 | 859; 856; 693 |
| 1; 75,000 | 2.8; 3.1; 2.9 | 2.9; 2.3; 2.0 | 912; 976; 881 | 944; 897; 799 |

In the last row, refusals rose slightly, from 3.3, 0.35 and 0.05% to 3.7, 0.38 and 0.10%. The test's seed gives 13.3% before and 7.2% after, so its bound is 10%; the first guess of 7% failed.

**A member that is busy by itself.** Its debits made any peer twice as busy as an idle one, so it moved every seven seconds. The router now subtracts its own load. That was found by reading, and has only a simulated test.
