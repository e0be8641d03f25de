# Many clients and many organizations

## Problem

On the reference setup, 1,008 SDK instances [committed 8,040 of 12,000 tx/s](tuning-the-reference-setup.md#many-sdk-instances),
and no network above 63 nodes had run. Both cases have one cause: few operations per bundle and endorser.

Up to "247 machines", all measurements come from 20 cores shared with unrelated work, at a load average of 60 to 200.
Counts are reliable, CPU times are inflated, and latencies mean little. No run reached 12,000 tx/s.

## Connections

One cold JVM opened 1,008 connections to another, each sized for two cores. One run of each version.

| CPU time, without the JIT compiler and the collector | Before | After | Change |
|---|---|---|---|
| Client, per connection | 7.8 ms | 6.4 ms | The credential is parsed, and a certificate verified, only once |
| Server, per connection | 4.4 ms | 3.3 ms | The same |
| Client, all connections idle | 8% of a core | 1% | The [probe](connections.md#failure-detection) every 3 s is sent only while a client waits |
| Server, all connections idle | 7% | 0 | The same; the 6 s sample held none of the server's pings |

The compiler takes about as much again. A 2-core host has one event loop, so its connections took it
8 s. A request is hedged after about 1 s, which opens a connection to the next peer, and a handshake that
is silent for 6 s is closed. A starved local run reproduced the errors of the reference setup. The
limit of 1,024 connections per organization is not involved: each had 72 at a node.

The guess that our own certificate code dominated was wrong: it was a fifth, and the rest is cold gRPC,
Netty and TLS code. **A thousand cold clients that start at full rate in the same second still see
seconds of delay or timeouts**, so `many-clients.yaml` starts slowly. A limit on concurrent handshakes
was rejected on paper, because connections to dead hosts would hold its permits.

## Messages

A bundle costs a request and a response per endorser, and five more messages for its submission, watch
and notification. At 12 tx/s a client has bundles of one.

| Option | Result |
|---|---|
| A longer fixed window | Rejected on paper: it delays an idle network. |
| A window from the peer's session count | Rejected on paper: idle sessions would delay one busy client. |
| Peers advise a window from the bundles per second in recent blocks | Chosen. One rule covers many clients and many organizations, and gives no advice at the reference setup's 700 bundles a second. A member that floods small bundles can add up to 300 ms to other small clients. |
| Also a window from the latency of the own peer, for a client too starved to commit anything | Above 100 ms it added 300 ms behind a merely distant peer, and failed `PeerFaultTest`. It now applies above 500 ms. Its gain is not measured. |
| No separate watch request | Not built: it saves 2 of about 15 messages per bundle. |

An eighteenth of the target: 56 instances at 12 tx/s each, 14 peers, one orderer, the first-tier compiler
only, and the advisor's rates divided by 18. Two alternated runs of 12 s each; all committed and passed the audit.

| | No advice | Advised 276 ms |
|---|---|---|
| Messages a second at the busiest trader's peer | 1,048; 1,082 | 379; 383 |
| Endorsement requests a second at a warehouse's peer | 221; 224 | 114; 113 |
| Messages a second at the orderer | 1,426; 1,522 | 550; 550 |
| Ledger bytes per transaction | 619; 625 | 379; 377 |
| CPU ms per transaction: load generator | 2.2; 2.2 | 1.6; 1.4 |
| The busiest peer | 0.70; 0.67 | 0.49; 0.43 |
| The orderer | 0.57; 0.57 | 0.40; 0.33 |
| p99, ms | 210; 113 | 382; 405 |

At this rate the CPU figures are mostly per-block costs and thread wake-ups. At a ninth of the target,
the generator took 1.3 ms per transaction. A third of the target collapsed for lack of CPU, with the advice too.

So did the full target, with `many-clients.yaml` on 14 peers and 4 orderers that got about 8 cores
together with the two generators. It fell behind during the first handshakes and never recovered: the
peers endorsed 9,500 proposals a second, blocks held 157 transactions a second, and the rest timed out.
The audit passed. The advice follows ordered bundles, so it was 0, and each client's own limit admits
4,096 operations. Overload from very many clients was therefore not controlled; a later change
[controls it in simulation](one-slow-peer.md#overload-from-many-clients).

## Model at 12,000 tx/s

A throwaway simulation drew the default workload's callers and guards, and applied the bundling window,
the choice of witnesses and the root window. It gives 378 bytes for the run above, and 291 bytes and
1,900 roots a second for the reference setup, which measured 306 bytes. For 1,008 instances without
advice it gives 1,003 bytes, against 829 measured in overload. CPU assumes 130 µs per message and 100 µs per proposal.

| Organizations, clients | Bundling, root window (ms) | Endorsers each | Bundles/s | Requests per tx | Proposals per request | Client messages per tx | Roots/s | Bytes per tx | Busiest endorser, % of a core |
|---|---|---|---|---|---|---|---|---|---|
| 14, 14 | 20, 14 | 2 | 700 | 0.43 | 7.4 | 1.2 | 1,900 | 291 | 33 |
| 14, 1,008 before | under 7, 42 | 3 | 11,900 | 3.2 | 1.0 | 11.3 | 1,000 | 1,003 | **150** |
| 14, 1,008 | 276, 42 | 3 | 2,900 | 1.2 | 2.7 | 3.6 | 1,000 | 482 | 40 |
| 60, 60 before | 20, 150 | 3 | 2,500 | 1.5 | 2.2 | 3.9 | 1,300 | 538 | 11 |
| 60, 60 | 100, 60 | 1 | 600 | 0.78 | 4.1 | 1.8 | 1,000 | 385 | 27 |
| 60, 60, all spread | 100, 80 | 3 | 600 | 0.78 | 4.1 | 1.8 | 2,200 | 355 | 9 |
| 240, 240 before | 20, 150 | 1 | 8,000 | 2.5 | 1.3 | 8.3 | 1,700 | 756 | 17 |
| 240, 240 | 120, 120 | 1 | 1,700 | 1.5 | 2.2 | 3.6 | 2,100 | 512 | 14 |

Before, the busiest of the 14 load hosts needed 29,400 messages a second, or 3.8 of its 2 cores. That run
would have failed with free handshakes too. It now needs 4,600.

A transaction waits for the bundling window and two root windows. They share a budget of 360 ms, on
top of a p99 of about 350 ms without them. The root window's limit therefore fell from 150 to 120 ms, and
to 80 ms where only load raises it. The SDK's thresholds for a busy peer and for congestion allow for these windows.

| One-core peer, % of its core | 60 organizations | 240 | Source |
|---|---|---|---|
| Receiving, validating and committing | 33 | 35 | The reference setup's 50 µs, less roots, endorsement, reads and compilation |
| Roots | 5 to 11 | 10 | 47 µs each |
| The machine's network tunnel | 20 to 40 | 20 to 40 | The reference setup |
| Either endorsing | 9 to 27 | 14 | The table above |
| or relaying 7 streams | 19 | 26 | 6 ms per MB |
| Sum, without the JIT compiler | 70 to 105 | 80 to 110 | |

So the load hardly grows with the network, but one core has no margin for a slow processor or stolen time.

## Rehearsals

| Network | Result |
|---|---|
| 60 x 1 peers, 4 orderers, 150 tx/s | All 7,265 operations committed, and the audit passed. A peer had at most 73 connections, verified 400 roots a second, and had at most 2 peers above it. |
| 60 x 2, 7 orderers, 300 tx/s from two generators | Starved at a load average of 205: 16% committed. The audit of 120 peers passed. Every orderer had exactly 2 block streams. |
| 240 x 4: `cluster init` with a million keys; 7 orderers and 8 peers started | 26 s of CPU, a genesis of 198 KB (12 KB at 14 x 2). The sampled peers became ready, with up to 4 peers above them. |

## What still grows

- An orderer has a connection from every peer. Its head checks stay at about 130 a second above 256 peers.
- An endorser has a connection from every client that needs it, and a client up to four per organization.
- A snapshot needs the signatures of a third of the organizations, so a recovering peer connects to that many.

## 247 machines

One run at `1832f38`, with a longer ramp; [the manual](performance-0.1.md#larger-networks) has the
setup. `audit --history` passed on 1,757,816 transactions and all 240 peers.

| Offered tx/s | For | Committed a second | Refused | p50 | Admitted p99 |
|---|---|---|---|---|---|
| 4,000 to 6,000 | 20 s | 4,955 | 0 | 451 ms | 657 ms |
| 6,000 | 20 s | 5,946 | 387 | 477 ms | 1.5 s |
| 9,000 | 20 s | 8,941 | 1,648 | 561 ms | 2.2 s |
| 12,000 | 60 s | 11,590 | 27,074 | 563 ms | 2.3 s |

The model was right about roots and endorsement, and too pessimistic about CPU: the median machine of a
first peer was 68% busy, and the busiest 88% with 11% stolen. **The delivery tree failed.** The median
orderer served 13 streams instead of 2, and one sent 100 MB/s. A peer's sources are its ancestors and then
all orderers, and it avoids a lagging one for 60 s, which doubles. So each slow moment of a relay moves its
children towards an orderer, where they stay. That this, and not the busy peers, set the p99 is not shown.

## 247 machines with standbys

The second attempt had [standbys](delivery-tree.md#standbys), the [SDK's second watcher](one-slow-peer.md) and
the [work on one-core peers](one-core-peers.md). On machines they were measured only together; each entry has
its own gain in a smaller experiment. Orderers kept 2 streams, and the admitted p99 fell from 2.3 to 1.1 s.
The figures are in [the manual](performance-0.1.md#larger-networks).

The refusals came in four episodes, from seconds 103, 119, 133 and 155. Peers logged a merge into the state's
base at seconds 102, 134, 157 and 179, **all at the same height**. The second episode had no merge, and the last
merge no refusal. During a merge, all four machines of a busy organization were at 100% for 10 s. Validation fell
behind, endorsement workers paused for it, and clients moved to peers that had never compiled that code: requests
waited up to 11 s. Operations over 1 s spent a mean of 769 ms in endorsement and 461 ms from ordering to commit,
against 110 and 243 ms for all.

The third attempt starts each peer's flush interval at a random offset. On one core it also limits compaction to a
tenth of the time, from a third, and a flush to a sixth. A first version randomized the first memtable's size,
which the forced flush would have aligned again. After all runs below, the offset became a function of the node ID,
because the random one made `RecoveryTest` fail at times.

## 247 machines with staggered flushes

One run at `20d9280`, after the one on 967 machines. **It has no audit, so it does not count.** The audit refused an
empty summary, probably copied while its peer was writing it, and the machines were released before that was noticed.

In the measured 60 s, all 722,269 operations committed, at a p50 of 494 ms and a p99 of 887 ms. No orderer had more
than 2 streams. The last 16 s of the warm-up still had 4,613 refusals, and seconds with a p99 of 3.4 s. So staggering
and pacing together probably reach the goal at this size, without margin; the machines differed too.

## 967 machines

The median peer kept up, on a machine that was 67% busy with 2% stolen. 61 peers committed under 90% of its rate;
their machines were 77% busy with 10% stolen. In 15 organizations, three or four peers were among them, and
operations that needed one waited until their timeout of 30 s. 40 operations ended unresolved.

- The model was wrong by half: 3,069 roots a second at 9,627 tx/s against 2,100 at 12,000, and 673 bytes against
  512. Stage 1 took 28% of a core, against 19% on 247 machines. Each further peer that a client spills to signs
  roots of its own, which every peer verifies. That this feedback explains the excess is likely, not shown.
- A peer that fell 512 blocks behind asked about 170 peers for blocks, and again for a snapshot. Those handshakes timed
  out on its only core, so it fell further behind: up to 46 s. A replay now asks at most 24 peers. That changes
  nothing up to 14 organizations, and has not run at this size.
- More than 128 blocks behind, a peer no longer uses its standby, and walks up to an orderer.
- Ordering was not the limit: 95 ms per decision, on machines that were 54% busy.

Not tried: a root window that follows the measured root rate, staying with the parent
while a peer's own CPU is the limit, and peers with 2 cores, which is the size that the manual recommends.

## Runs

Each of these runs passed `audit --history` with the summaries of all peers. On 967 machines, 958 of them were written before
the last operations had ended, and so end below the last block.

| Network | Commit | Load | Audited transactions |
|---|---|---|---|
| `bft`, then `raft`; 4 cores | 29a0379 | 60,000 tx/s | 4,733,375; 4,732,637 |
| `bft` | a6e37d2 | 1,008 instances; lying orderers; hot keys at 25 and 200 ms; overload | 9,712,433 |
| `raft` | a6e37d2 | 1,008 instances; overload | 7,030,264 |
| `bft` | a6e37d2 | Lying orderers: `harvest-peak-reads.yaml` with phases of 35 and 105 s | 1,554,354 |
| 247 machines | 67b8aaf | | 1,357,477 |
| 967 machines | e336b24 | | 1,266,313 |

- Generators missed the start of two runs, which the manual therefore omits. The first with lying orderers had
  9,758 tx/s; a forced view change there gave 3 s with a p99 of up to 2.9 s, and 1,867 refusals. Hot keys at 200 ms had
  13 of 14 generators; all committed, with an exact p99 of 1.1 s.
- Under overload, goodput was lower than [before](routing-under-load.md#changes): 43,018 against 49,100 under `bft`,
  and 45,596 against 46,508. The machines differ, and compaction took 13% of a core under `bft`; a regression is not excluded.
- The 4-core run differs from the [missed one](routing-under-load.md#the-two-misses) by the delivery tree, and by its
  machines. The 1,008 instances also had the SDK's changes.
