# 240 members on one-core peers

## Problem

With 240 members of one one-core peer each, release 0.4.0 refused 37% of 12,000 tx/s. A later run, at 7e8d0423, refused 56%. There the median peer kept up.
About 25 machines were half as fast, and gave their peer half a core. Those fell behind for good, and every operation that needed one waited until its timeout.
Every peer verified 1,870 roots a second although only 5,000 tx/s committed, and a lagging one received 1,000 to 1,400 messages a second.

The changes below were **measured only on one machine**, where no peer lacked CPU time. They show costs, not the absence of refusals.

## Method

A throwaway rig ran the real code on four shared cores:

- One process held `bench`, its 240 SDK instances, and 238 `SessionService`s with their members' keys on one ledger. Messages were delayed by the sites' round trips, and each submission by 130 ms.
- One `raft` orderer and two peers were ordinary processes, reached over TLS. The peers shared one core, and kept no history. They belonged to the busiest trader, which also relayed
  one stream and held the orderer's markers, and to the fourth busiest holder, a shipper.
- A preloaded library slowed all clocks and timeouts eight times. CPU clocks were unchanged, so a share of a core is that of real time.

The load was the default mix on a million keys, at 12,000 tx/s from second 12 on. Peers had no warm-up, and were still compiling. The machine's load average was 40 to 70, and a
verification took 62 to 77 µs instead of 47. So variants alternated **within one process**, every 0.6 or 1.8 s. No run was audited.

## What a transaction costs

| At 12,000 tx/s | Before | After |
|---|---|---|
| Root window; bundling window, ms | 120; 81 | 240; 120 |
| Roots a second | 2,000 | 990 |
| Bundles a second | 2,470 | 1,660 |
| Requests to other members per transaction | 1.97 | 1.96 |
| Executions per transaction | 3.2 | 3.3 |
| Bytes per transaction; of which Merkle paths, from a sample of blocks | 674; about 280 | 691; about 330 |
| Bare hashes per transaction | 0.10 to 0.16 | 0 |
| p50; p99, ms | 340 to 362; 410 to 456 | 475; 569 |

The busiest member gets about 500 requests a second with 1,250 proposals, of which 540 are its own. A typical request has one proposal, since two small members rarely trade twice in a window.
Nearly all endorsers are required ones, so no choice of witnesses and no bearable window reduces the requests.

The guess was that roots and bytes were the largest costs. At the busiest member, requests were: its workers and event loop took 76% of a core, and all of stage 1 took 31%.

## Requests in batches

A request that arrives alone wakes two threads, which preempt validation and find their code evicted from the caches. Its response then waits for the root anyway.

| % of a core at the trader; the shipper: without → with | Workers | Event loop |
|---|---|---|
| Execute other members' requests just before the root | 31 → 13; 19 → 11 | 29 → 28; 17 → 16 |
| The same, and the whole event loop sleeps 20 of 22 ms. It delays blocks, so this is only a bound. | 31 → 13; 19 → 10 | 29 → 15; 17 → 10 |
| Read their sockets at once, but hold the encrypted bytes | 36 → 17; 22 → 12 | 37 → 27; 19 → 15 |
| **Leave the bytes in the sockets, and respond from the event loop** | **37 → 19; 24 → 13** | **39 → 24; 21 → 14** |

Each row is one run, with means of 7 to 15 periods. In the third, about 5% of the proposals slipped into the other variant's periods, which flatters it.

`ReadBatcher` stops reading foreign sessions after a root, and resumes when the next is due. The signer then waits until the batch is executed, for at most a quarter of the window.
Pausing and resuming 240 connections takes about 1.5% of a core. A quiet member may therefore gain little; none was measured.

- It applies from a window of 60 ms. Fourteen members stay below that, and keep their latency.
- A refusal or a probe's answer now waits for the window too. A connection that was told of a key's turn is exempt for a second, and one with large requests for a window.
- The workers of a batch wait for each other. `UtilizationMeter` would have counted that time up to four times, and clients would have spread to further signers. It now counts a core once. This was reasoned, not measured.

## Roots

A verification costs every peer the same at any load. With a second peer, clients avoid a member's slow machine; with one, that machine decides. So the rate rises above 1,000 a second only where the members have two peers on average.
Stage 1 fell from 30 to 22% of a core between two runs, of which signatures took 15 and 6. It costs 135 ms at the median, and about 17 bytes.

The advised bundling window would have been 0 beside such a root window, as it already was above 305 members. It is now at least half the root window. A bundle also waits one and a half root windows before it leaves stragglers behind.

The longer window first broke hot keys. Deltas resumed halfway through an exact read's time to commit, while that read could still wait for a root, and overtook it. They now wait at least one and a half root windows.
These are single runs at 1,200 tx/s, with a tenth of it on one balance of a real peer, and 12 exact adjustments:

| | Before all changes | The longer window | And deltas wait for it |
|---|---|---|---|
| Ordered attempts per exact adjustment | 1.00 | 1.17 | 1.00 |
| The slowest one, s | 1.05 | 2.97 | 1.26 |

For 240 members of four peers the windows are unchanged. `DeliveryForecast 240 0.88 1 CONFIDENTIAL=1`, which lacks the batches, predicts a p99 of 869 ms. No such network has run.

### Rejected: tables for known keys

A peer's key verifies hundreds of roots a minute. With tables of multiples of the key (61 KB) and the base point, a verification is 96 additions, and accepts exactly the same signatures. No maintained library does that on the JVM, so a prototype had its own field of five 51-bit limbs.

| µs per verification, 240 keys, 8 alternating rounds | ACCP | Tables |
|---|---|---|
| Optimizing compiler | 43 to 62 | 39 to 48 |
| First-tier compiler | 61; 66 | 113; 155 |

The estimate was 21 µs. But a field multiplication took about 40 ns in Java, three times the assembly's time. A fifth does not justify curve arithmetic of our own in validation.
Batch verification needs more multiplications than the tables, and accepts other signatures.

## Clients

| Change | Result |
|---|---|
| [Probes of an outage](bugs/probes-keep-a-lagging-peer-down.md) back off to 60 a second from all members together | Counted in simulation only |
| A round rates the members in its bundle and three more, instead of all 240 | Choosing witnesses fell from 19 to 5% of the clients' loops. |
| Busy members rank last as witnesses | In `HarvestLoad` with 14 members and 100,000 tx/s offered, three seeds: goodput rose by 0.6, 0.6 and 0.3%, and the largest trader committed 75, 94 and 84% instead of 73, 93 and 83. |
| Refuse an operation before its execution if a member that is often required is overloaded | Rejected on paper. Only the result names the required members, so this would refuse operations that do not need that member. |

With 14 members, no cheap saving of latency was found in bundling or endorsement. Half the bundling window saves 5 ms on average, and nearly doubles the requests, which already take a fifth of a first peer's core. Half the root window
saves 7 ms for 1,000 more verifications a second at every peer, also in each catch-up. Neither was built.

## What stands in the way

| Item, % of a core at the shipper in the last run | What would reduce it |
|---|---|
| Requests, 21. Each has a signature, and two isolated packets. | Relaying many clients' requests over one connection. Endorsers trust the connection's member, so that is another protocol. |
| Root signatures, 6 | Aggregate signatures |
| Merkle paths: 3 for hashing, and half of all bytes | Salted nodes of 16 bytes would save an estimated 130 bytes and 4% of a core. It changes the format, the proofs and the audit. |
| The rest of stage 1, 12; stage 2, 4; commit, 8 | Nothing specific to many members |
| A settlement without `bank` reads one absent key for each of 50 other banks: a tenth of the workers' time | An index of account names in the contract |

A request also lists every ID that its session signs, so a bundle's requests grow with the square of its size: 1,400 bytes per transaction here, and 4,900 when the rig's clients were overloaded.
On real machines the kernel and the network's tunnel took 30% of a core, and the host 10%. A machine at half speed has no room for 12,000 tx/s beside that, let alone 24,000.
