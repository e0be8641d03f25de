# Runs of rules version 4 on separate machines

## First cluster

**Question.** With confidential amounts, what limits a 2-core peer between 60,000 and 90,000 tx/s, where does an operation wait at 12,000 tx/s,
and what stalls when a site or every node loses power? One machine cannot say: 63 nodes need 126 cores, a shared host hides the network's CPU time,
which was 30% of a peer's, and the round trips decide the latency. The smallest cluster that answers it is the reference setup, since the number
of signers and the length of the delivery chains set those costs.

Commit 14fc5bac under `bft`, one run each, with `history: never`. The generators had 4 cores, and the largest 8. Both networks passed `audit --history` with
all members' keys and the summaries of all nodes. The cluster took 85 core-hours.

**A mistake.** No orderer was in the site of its own organization, so each vote marker cost a round trip between sites. That raises every latency below.

| Load | Result |
|---|---|
| 12,000 tx/s and 6,000 reads a second through gateways, 60 s | p50 292 ms, p99 377 ms; 346 stored bytes per transaction |
| Mean stages at 12,000 tx/s through the SDK, ms | Bundling 10, execution 5, endorsement 51, stragglers 12, submission 6, ordering and commit 210 |
| A bank's first peer is killed and restarts; another pauses; a trader's is slow; the leader is killed | None refused. Worst seconds: 843; 498; 526; 1,310 ms. Seconds without a fault reached 925 ms. |
| 60,000 tx/s for 25 s; 75,000 for 30 s; 90,000 for 25 s | p99 891 ms; 2,028 ms; 3.9% refused. The cause was [conflicts between debits](debit-routing.md). |
| 112,500 tx/s for 15 s | 88,300 committed a second. A peer's machine was at 158% of a core, and an orderer sent 79 MB/s, the busiest 102. |
| Peers 1 and 2 in a member's site, 3 and 4 in another; the leader's site is cut off and loses power for a minute | None refused. The worst second had 1,567 ms, and the return did not show. |
| The same network loses power everywhere, and two orderers stay away | First commits 15 s after the start, and a p99 under 1 s after 28 s. Three later seconds had up to 1,116 ms. |

After that power loss, orderers listened after 3.6 s and peers after 5.9 s. The markers confirmed the disks only after 13.3 s.
An idle network had reached view 20 by the end of its warm-up, without a fault.

## Second cluster

**Question.** Do the routing of debits, compressed bundles, collectors and the orderers' new recovery reach the targets for latency, the highest rate, a thousand clients and failures,
with the history on and the orderers in their members' sites? And does an upgrade from 0.3.0 at peak refuse anything? Each depends on 2-core machines that share nothing, and on
round trips between sites, so the reference setup is again the smallest cluster that can say.

Commit c00d9561 under `bft`, one run each. These machines had older processors, without AVX-512, and took about 35% longer for the same work, so the two clusters' rates do not compare.
Both networks passed `audit --history`: the first with 16,601,485 transactions, the second without one peer, whose machine the farm lost.

| Target | Result | Verdict |
|---|---|---|
| T1 | 90 s, with 13 of the 14 generators: p50 294 ms, p99 515 ms, reads' p99 101 ms. 280 stored bytes per transaction. | Missed |
| T2 | Refusals began at about 73,000 tx/s, at the largest trader's peers. Committed of offered: 71,500 of 75,000; 79,200 of 90,000; 85,200 of 135,000. At the last, admitted and refused operations both had a p99 of 1.5 s, and small members committed everything. | Missed |
| T3 | None refused. Worst seconds: the leader killed, 1,147 ms; paused, 945; slow, 1,211; stopped with SIGTERM, 486; a peer's faults, at most 572. | Only crash faults ran: no liar, and no `raft` |
| T6, 1,008 instances | See [collectors](collectors.md#the-reference-setup-a-miss). | Missed |
| T7 | A p99 under 1 s after 26 s. The orderers were current after 9.8 s; the rest is the peers' replay, before the compiler has run. | Missed |
| T17 | None refused. The worst second had 1.68 s. | Met |

The history was still catching up during T1. It took about 67% of a core on each member's third and fourth peers, and the fourth heads the delivery chain. Through the SDK alone,
the p99 was 340 to 400 ms. The history now pauses above 55% of the cores instead of 70%; that change was not measured.

### The upgrade at peak: a miss

From 95b98263 to 4eb7a090, one run at 12,000 tx/s on 40 million keys, with clients of the new commit. The audit passed, with 9,692,998 transactions, all 56 peers and all members' keys, in 205 s on 8 cores.
Of 9,578,053 operations, **42,221 were refused** as overload, and none stayed unresolved. The worst second had 2.9 s.

To save time, each member restarted two peers at once, where the manual says one: first peers 1 and 3, then 2, 4 and its orderer.

| Step | Refused |
|---|---|
| Nine members, whose second pair stopped within a second after the first was `ready` | 37,021, in bursts of 2 to 8 s. Each followed a second pair's stop, at six of the nine. |
| Five members, which waited 4 s more | None |
| Activation of the rules; registration of the encryption keys | None |
| **Activation of grain 4** | **5,200 within 5 s.** The ledger has 11,061 `CONTRACT_MISMATCH` flags. |

The first cause is not isolated. Either clients had not yet reconnected, which takes up to a second, or the cold peers could not take all the load; the five later members are also smaller.
For the last row, the guess is that all peers run the confidential code for the first time while every open operation is repeated. Neither is fixed.

One peer replayed more slowly than the ledger grew, installed a snapshot, and was ready after 92 s. The other steps took 10 to 24 s.

The second cluster took 222 core-hours. The farm lost two of its machines.

## Third cluster

**Question.** Where does the time go at 12,000 tx/s and at capacity: which stage delays the median and the slowest operations, which machines get each block last,
and how much do they compute, send and wait? And what do two lying orderers, and each phase after a power loss, cost? Queues on separate 2-core machines and the round trips between sites
decide all of these, so the reference setup is the smallest cluster that can say.

One run each, on processors without AVX-512. The first network is in [where the time goes](where-the-time-goes.md). The cluster took 188 core-hours.

| Network | Result |
|---|---|
| Two liars at 59b3663f, five pairs of 15 s | None refused. Worst seconds: 1,648; 1,649; 1,770; 875; 1,723 ms. The history was catching up after an overload, and one small member's generator missed its start. Audited. |
| 1,008 instances at 43971ebd, 10 million keys, `history: never` | 54,500 of 110,000 offered; admitted p99 2.05 s; refusals 1.83 s. At 45,000 offered, only 39,300. **Not audited:** I deleted the audit's files while it ran. |
| The same at cc79a60f, after 70 s at 35,000 | 55,500 of 115,000; 2.11 s; 2.02 s. So fewer messages through the collector gained at most 2%. Audited. |
| `raft` at 1341585e, through gateways, members in two sites | In [the manual](../docs/reference/performance.md). Two generators missed their start, because their gateways warmed up for 120 s, so the rate was 10,640. The audit checked the clients' records against one peer only: I removed the others before their summaries were copied. |

After that power loss, seconds from the start until half; 90%; the last of the nodes: peers listened, 2.7; 3.5; 5.3. They had opened their ledger, 9.8; 13.5; 17.7, and were ready, 13.9; 19.2; 32.4.
The orderers were current after 10.5; 11.8. I blamed the cold disk, but the samples show that opening was [limited by CPU](replay-after-a-crash.md).

## Fourth cluster

**Question.** Does an upgrade by the manual, one node at a time, still refuse operations now that clients wait for cold peers? One machine showed no refusal, but has neither 2-core peers nor the 14 members' load.
And how much do 14 peers of 8 cores carry? They need 112 cores. The two networks run side by side, each at the size that its target names.

Commit 9e0944f7, one run each.

### Peers of 8 cores: a miss

14 peers with the history, 7 orderers of 4 cores, one site, and three SDK instances for each member.

| Offered tx/s | Committed | Admitted p99 |
|---|---|---|
| 120,000 for 20 s | 108,400 | 0.9 s |
| 160,000 for 20 s | 118,200 | 1.0 s |
| 200,000 for 30 s | 129,900 | 3.1 s |
| 260,000 for 15 s | 154,900 | 3.1 s |

At 200,000 offered, the median peer left 2.5 of its 8 cores idle, and its history took another 1.3. Only four peers refused anything. Two had lost 4.1 and 2.3 cores to their hosts. The third was the largest trader's, whose workers
ran for 2.05 cores and waited for 2.35; a member may use four workers. The fourth refused little. With one peer per member, nobody takes over a slow peer's endorsements, so the slowest machine limits every operation that needs its member.
One generator was also starved, which explains the 3.1 s.

Not tried: more workers for the own member, and a `ValidationPriority` that grows with the cores. It gives all requests one thread's time at a backlog of 320 ms, on any machine.

The audit passed, with 13,328,224 transactions.

### The upgrade, one node at a time

The [manual](../docs/reference/performance.md#an-upgrade-at-peak) has the figures. The refusals are gone, but the activation of grain 4 now shows as latency: it is the same cold code.
The generators had 2 cores. In their first seconds, before any restart, 0.3.0 refused 227 operations.

### The release's figures

**Question.** What are the figures of the released code, and what did the last changes gain on separate machines? Two reference setups run side by side, each with two networks in turn, since every network needs eight minutes for its history's import.

The manual has the results of 76b9eb51. They are worse than the third cluster's on every row that both ran, and **I cannot tell how much of that is the code.** The hosts took several times as much CPU time,
and no run alternated two commits on the same machines. That should have been the plan: one build on each setup, and then the other.

| Run | Notes |
|---|---|
| Highest rate | The generators started 35 s late, so the peers had 10 s of load before the first measurement. |
| Ten minutes | Per second, the p99 was 421 ms at best in a tenth of the run, 485 at the median, and 946 at worst. The histories ended 1,626 and 2,567 blocks behind, on average for the second and the third peers. |
| A site, then all nodes | The p99 was 0.5 to 1.1 s before any fault. With five orderers, certification took 215 ms and the decision 328, and the clients' load control refused. |
| The same again | I gave the orderers the machines that had lost least. The first orderer then lost 89% of a core on a machine that had lost 3. So the loss may follow the load, and not only the host's other tenants: that orderer is alone in its site. 11,946 of the refusals came in 3 s, at about the time when I destroyed the other setup's machines; 1,882 came at the site's return. |

**The site's loss was met at c00d9561, and the power loss took 26 s there.** Both are now missed. The peers do open faster: 5.9 and 6.3 s at the median, against 9.8 in the `raft` run. But the orderers were current only after 13 s,
and operations then waited 8 to 12 s. That is the length of the new [wait for cold peers](transitions.md), which is the first suspect for the longer recovery: it keeps a backlog that was refused before. It was not tested alone.
One peer in the first run, and two in the second, fell so far behind that they installed a snapshot.

`raft` was not repeated at this commit, since its machines went to the second run above. The third and fourth clusters took about 600 core-hours together.

### Power losses at 76b9eb51

At 12,000 tx/s, with each organization's peers [in two sites](../docs/reference/sites.md). Two runs under `bft`. Nothing that was confirmed was lost, and no operator acted.

| Event | Target | Result |
|---|---|---|
| The leader's site is cut off and loses power for a minute | None refused; worst second 3 s | **56,317 and 13,828 refused.** Worst seconds: 2.8 and **4.0 s**. |
| Every node loses power, and two orderers stay away | A p99 under 1 s within 20 s of the start | The first commits come after 12 and 13 s. But operations were **still refused after 39 and 30 s**, when the load ended. |
| The same under `raft`, without a site's loss before it | | 20 s |

Both events leave a bare quorum of five orderers, in which each step waits for the slowest. In both runs, one of the five lost 90% of a core to its host.

After ten minutes at peak, the histories were 40 to 65 s behind on average.
