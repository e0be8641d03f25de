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

## What remains

- Overload from 1,000 instances has no audited run on separate machines with the corrections.
- The collector should be a peer that keeps no history, and spread by its own CPU time instead of by the member's rate.
- That one instance at a low rate, and 14 at a high rate, are no slower is not measured. They do not use collectors.
- The warm-up does not run the collector's code.
- A member's clients share a third of a peer's event loop, which also bounds a collector's messages.
