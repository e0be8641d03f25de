# Collectors

## Problem

Each SDK instance built its own bundles and ran its own load control. With 1,008 instances the reference setup committed 29,000 to 40,000 of
its 75,000 tx/s. A bundle of ten operations has about nine endorsers, so it costs over 20 messages and 2 KB of endorsements.

## Designs

All but the chosen one were rejected on paper.

| Design | Judgement |
|---|---|
| Identities delegate to a session key of the peer | One signature per bundle, but the peer could act as any identity for an hour. |
| Only the own peer verifies client signatures | A member's TLS key and one peer could then forge an identity's operations. |
| Direct signatures in shared bundles | No format change, but 47 µs at each endorser and 64 bytes per operation. Kept for requests of under four operations. |
| The peer only multiplexes the clients' own bundles | Saves messages, but no endorsement bytes, and orderers' egress is a limit. |
| One digest over all sessions of a bundle | Unsound: an entry could be stored under a session that its endorser saw only as a hash. |
| The salt travels with the proposal | Two messages instead of four. But a crash leaves every open operation in doubt, an ID can get two results, and `AttemptListener` cannot veto one. |
| The salt leaves after execution | Hides one local round trip, but the doubt covers the whole endorsement. |
| **The salt leaves after endorsement; the leaf hash covers the client's session** | Only transactions of the last few milliseconds are in doubt and unsubmitted. The existing cancellation settles them. |

The collector is the last peer, since the first ones run out of CPU first. A client therefore has two connections, not one.
The thresholds of 8 clients, 1,000 operations a second and 3,000 tx/s per collector come from arithmetic, and were not tuned.

## The first measurement was a loss

`tools/bench/scripts/run-many-clients N 7000 50000 0-13 14-16 17-31` on a 32-core VM: 14 peers without a warm-up, one core each. The guess
for their capacity, 30,000 tx/s, was far off. With 7 instances they committed 4,900 in the first phase and 9,400 in the second, so both phases were
overloads, and the generator fell behind in the second. The host also withheld CPU time. Runs are in their order.

| Instances | Commit | Host's wait, s | Goodput at 7,000 offered | Admitted p99, s | Goodput at 50,000 offered | Bytes per transaction |
|---|---|---|---|---|---|---|
| 1,000 | a440809a, direct | 2,283 | Timed out in its audit | | | |
| 1,000 | First collectors | 1,082 | 932 | 2.8 | 269 | 592 |
| 7 | a440809a | 760 | 2,310 | 1.9 | 2,872 | 344 |
| 7 | First collectors, unused | 4 | 4,899 | 1.0 | 9,397 | 338 |
| 1,000 | a440809a, direct | 29 | 2,913 | 1.7 | 3,788 | 652 |
| 1,000 | First collectors | 131 | **1,656** | 2.2 | **1,372** | 420 |

"First collectors" is 664279f4 with the watch at the chain's head. The five audits that finished passed. The simulated tests had shown nothing of this, since
messages cost no CPU there. These causes come from the refusal messages and the code, not from a profile. Their corrections were not measured one by one.

| Finding | Correction |
|---|---|
| Four refusals in five came from the collector's throttle for its own member, after the signature and two messages. Credits never acted, since little was in flight. | The client throttles its own requests by those refusals. |
| A client pinged after any 150 ms of silence, and a commit took 400. | It pings only when an answer is overdue. |
| The window followed the committed rate, so it was shortest when the network committed least. | It also follows the collector's request rate. |

## The reference setup: a miss

One run at c00d9561, before those corrections, with 1,008 instances, the history on, and processors 35% slower than in earlier runs. The direct path
did not run beside it.

| Offered tx/s | Goodput | Admitted p99 | Refusal p99 | Small members commit |
|---|---|---|---|---|
| 12,000 | 11,998 | 1.2 s | None refused | 100% |
| 135,000 | **36,142** | **5.8 s** | **4.7 s** | 99% |

Refusals began at 18,000 tx/s. Only fairness improved on the earlier 16 to 39%. The last peer was a wrong choice: it also keeps the history and heads the
delivery chain, and its machine was 166% busy at 12,000 tx/s while the second peer's was at 59%. Endorsers spent 60% of a core, since they still verify one
signature for each client's request.

## With the corrections

One cluster at b5ae56a9 before its last rebase: 4 organizations of 2 peers, one `raft` orderer, the first-tier compiler only, and 200 instances. Everything shared 8 cores, at
load averages of 99 to 127. The direct generator had `CollectorRouter.MAX_OPERATIONS_PER_SECOND` set to 0. Three alternating runs each, of which the
first, a direct one, met cold peers. All six histories passed the audit.

| | Direct | Collected |
|---|---|---|
| 1,000 tx/s for 8 s: refused | 880; 0; 3 | 0; 0; 0 |
| Its admitted p99, ms | 1,476; 1,294; 2,806 | 351; 466; 469 |
| Its p50, ms | 800; 221; 286 | 168; 245; 252 |
| 5,000 offered for 8 s: goodput | 1,535; 1,518; 1,335 | 2,098; 1,447; 1,526 |
| Its admitted p99, s | 6.9; 7.8; 10.0 | 3.5; 7.8; 5.8 |
| Ledger bytes per transaction | 666; 688; 679 | 359; 381; 390 |
| Peer CPU, µs per transaction | 602; 553; 627 | 501; 629; 606 |

Collectors lower the bytes and the tail below capacity, and show no gain in the peers' CPU time. The overload rows prove nothing: the generator was
saturated, and dispatched 1.7 to 8.1 s late.

### On the reference setup

Commit 4eb7a090, 1,008 instances, 4 million keys, `history: never`, and one peer down. One run each, **not audited**. The direct generator was the same commit with that path forced.
It ran first, on peers that had carried no load, because the collected run before it missed its start time. That favors the collectors, above all at 12,000 tx/s.

| Offered tx/s | | Direct | Collected |
|---|---|---|---|
| 12,000 | p99; refused | 1,602 ms; 25 | 487 ms; 0 |
| 24,000 | Goodput; admitted p99 | 17,378; 3.1 s | 23,537; 1.0 s |
| About 120,000 | Goodput; admitted p99; refusal p99 | 24,292; 5.7 s; 3.6 s | 37,999; 2.2 s; 1.8 s |
| | Share that the three warehouses commit | 33 to 50% | 90 to 100% |

In the last phase the direct generators dispatched a mean of 0.3 s late, and the collected ones 5 ms. Collectors stay the default. The goodput is still under half of that of 14 instances.

## Failover

Simulated, in `CollectorTest`, with commits of about 200 ms: after a crash no operation takes over 700 ms. After a pause, under 15 of 1,200 do, and none over 900 ms.
With 90 real instances at 1,500 tx/s on a starved machine, a kill and a pause of 4 s refused nothing, 35 IDs were cancelled, and the history passed its audit.
The worst second there was 2.3 s, against up to 1 s before the faults.

## The SDK's share of latency

| Change | Result |
|---|---|
| Watch verdicts at the head of the delivery chain | Built. Simulated with three hops of 3 ms: a mean of 311 ms instead of 317. Not measured on real processes. It needs a chain of three peers, so that small networks keep reading at the peer that confirmed a write. |
| A shorter bundle window while CPU is free | Not built. Half the window would save 10 ms at the p99, for [about 60 bytes](batching-windows.md#window-lengths). At 12,000 tx/s, endorsement takes up to 11% of a first peer's cores, and twice the requests could pass the 15% at which load spills to further signers. |
| Bundles split by their farthest endorser | Not built. It shortens the near operations, and the p99 consists of the far ones. |

## Three more designs for overload

The earlier guess, that endorsers were busy with one signature for each request, explained little. Reading the code and the generator gave other causes.

| Finding | Change |
|---|---|
| Each of 72 instances of a member uses all its 71 identities, so the network has 72,000 delegations. To resolve one's position, each endorser read a block, decoded a bundle, and verified the signature a second time. | **A**, 59fa6d16: a peer caches each delegation's first position as it commits, and verifies it once, at its first use. |
| The warm-up excluded the client's packages from the optimizing compiler, and a directive lasts until the process ends. So the collector of a warmed peer ran first-tier code. | **B**, 6579917d: no such exclusion, and one scratch member uses its collector. |
| At 12,000 tx/s a collector had 1,630 messages a second each way for 860 proposals, and its machine was 114% busy against a third peer's 56%. A retry after an overload also split a round into small, directly signed requests. | **C**, fc38312d: the collector's window is a third of its clients', and such retries wait for the window. |

Rejected on paper:

| Option | Reason |
|---|---|
| Trust a delegation that a valid transaction has recorded | It saves the one verification, but a policy's endorsers together could then forge an identity's operations. |
| Name a position only after hundreds of uses | No block reads, but about 70 more bytes for nearly every transaction. |
| One session key for all instances of a process | It would speed up only the generator: real clients are separate processes. |
| Spread collectors by their own CPU time | In overload all four peers were equally saturated. A further collector adds rounds, cold code and another router of debits. It might help at 45,000 tx/s, where only peers 3 and 4 were saturated. |
| A larger share of the event loop for a member's clients | All event loops of a collector's peer took only 19% of a core. Whether the limit ever paused a connection was not measured. |

### Each change alone

A quiet 32-core VM: 7 organizations of 2 peers on 24 cores, one `raft` orderer, 2 million keys, no history, no warm-up, and 504 instances with 1,000 identities on 7 cores.
After a ramp of 40 s, 40,000 tx/s were offered for 20 s. All variants are fc38312d with changes switched off, and ran in turn. Only the last column was audited, and passed three times.

| | Without A and C | With A | With A and C |
|---|---|---|---|
| Goodput | 8,244; 10,705; 11,888 | 17,490; 22,682; 27,877 | 30,969; 36,267; 31,143 |
| Endorser's CPU per proposal, µs | 195; 188; 177 | 102; 89; 79 | 74; 62; 73 |
| Peers' messages per transaction | 2.81; 2.19; 2.20 | 1.76; 1.44; 1.21 | 0.97; 0.79; 0.99 |
| Admitted p99, s | 2.8; 1.6; 1.4 | 3.8; 2.2; 2.1 | 1.7; 1.7; 1.7 |
| Refusal p99, s | 2.4; 1.3; 1.9 | 4.0; 2.9; 2.8 | **2.8; 3.2; 3.4** |

The refusals' p99 got worse. Probably that is because fewer operations are refused early, so that late refusals are a larger share. The first two runs dispatched up to 1.9 s late at the p99.
Peers still spent 4 to 6 cores on compilation, so a variant that falls behind early also stays cold, and the ratios overstate a warm network's gain.

For B, every other member's peers had the exclusion, and the halves were swapped between runs. In the last column, the collector's thread took 27, 21 and 22 µs per proposal without it, and
27, 36 and 30 with it. The six other runs were mixed: 36 without and 37 with it on average. So B gains perhaps a quarter of that thread, once it is compiled. Its effect on the warm-up's duration was not measured.

The two parts of C were measured only together. In `CollectorTest`, with 70 clients, one test's bundles fell from 111 to 64, and another's requests in an overload from 1,194 to 924.

Three alternating pairs for A on 4 shared cores, with 3 peers at 4,500 tx/s, showed nothing: 95 to 159 µs of endorsement per transaction before, and 88 to 135 after. Few peers and small blocks hide the reads.

### On the reference setup: still a miss

One run each, with 1,008 instances, 10 million keys and `history: never`. The first row is from an earlier cluster. With 14 instances, the later cluster committed 86,400 of 135,000 tx/s, at 59b3663f with the history on.

| Commit | Offered | Goodput | Admitted p99 | Refusal p99 | Small members commit |
|---|---|---|---|---|---|
| 4eb7a090 | About 120,000 | 38,000 | 2.2 s | 1.8 s | 90 to 100% |
| 43971ebd: A, B and the [new placement](delivery-chains.md#the-history-and-the-chain) | 110,000 | 54,500 | 2.05 s | 1.83 s | 99.7% |
| cc79a60f: also C, after 70 s at 35,000 | 115,000 | 55,500 | 2.11 s | 2.02 s | 99.7% |

C gained 2% there, against the 4 to 5% predicted, and the longer lead-in did not end the compilation as guessed. At 43971ebd, 45,000 tx/s already lost 14%, and 12,000 had a p99 of 688 ms.

| A member's four peers, % of a core, sum of the medians | 14 instances at 78,500 tx/s | 1,008 at 55,500 (cc79a60f) |
|---|---|---|
| Whole machines | 664 | 680 |
| Endorsement | 95, or 44 µs a proposal | 108, or 60 µs a proposal |
| The collector's thread | None | 22 |
| Event loops | 46 | 55 |
| The virtual network | 74 | 89 |
| Optimizing compiler | 9 | 34 |
| Transactions that conflict | 4% | 7% |

In a profile of the largest trader's first peer at 43971ebd, no block read remained. Of the samples that verified a client's signature, 59% were sessions, 26% direct signatures and 15% delegations.
The collector's thread has no hot spot: the requests to endorsers take 20%, decoding 19%, and the submission 10%.

**Roofline.** By estimate, a member cannot avoid 13% of a core for sessions, 16% for its clients' messages and 11% for the collector's thread. That would leave about 79,000 of 86,400 tx/s.
The run reached 70% of it. The rest is compilation, conflicts, and work on operations that are refused later: collectors got 1.8 proposals for each commit.

Both tails consist of conflicts. In the last run the slowest 1% had 1.3 conflicts each, and there were 5 conflicts for every 100 refused operations, whose refusal then follows a whole commit latency.
A member's collectors each route their own debits, and a [later correction](debit-routing.md) of that is not in these runs.

## What remains

- An operation whose first transaction has conflicted can still be refused for overload, over a second after its start.
- Collectors are spread by the member's committed rate, which falls in overload.
- That one instance at a low rate, and 14 at a high rate, are no slower is not measured. They do not use collectors.
