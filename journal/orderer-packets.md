# An orderer's packets, syncs and wake-ups

## Problem

On the reference setup an orderer's machine used 100 to 130% of a core at 3,000 tx/s and at 85,000, and 60% at 30. At peak, 127% were
41 in user mode, 21 in system calls, and 65 in the kernel's network and its tunnel. The aim was half, without more latency.

**That aim is missed.** At the same median latency and a p99 about 5 ms higher, packets fell to 0.63 times, syncs to 0.3, wake-ups to 0.5, and the process's CPU time to 0.78.

## Method

- **Processes:** seven real orderers, each in a network namespace. A small router between TUN devices added the reference setup's round trips, and counted packets.
  One more process played 14 clients with windows of 20 ms, and the peers: four marker holders for each orderer, of which two are 20 ms away, two subscribers, and 14 reporters.
  It is `OrdererBenchmark` with those changes, and is not in the repository. Latency runs from the submission to the block at a subscriber of the same orderer.
  The machine had 32 AMD EPYC cores. Each run had 30 s of warm-up and 8 to 10 s at peak. CPU time leaves out the compiler, and the kernel's work for received packets.
- **Simulated:** `WideAreaCluster` with 3 ms of exponential jitter, averaged over four placements. Latency ends at the last orderer.

## Counts

For one orderer and second, in the median of three alternating runs. A cell is 0.4.0, then 0.5.0. Packets count both directions, at an MTU of 60,000.

| | 12,000 tx/s | 3,000 | 30 | Idle |
|---|---|---|---|---|
| **Packets** | **3,550; 2,228** | **3,412; 2,131** | **2,911; 1,752** | 327; 285 |
| Other orderers: data | 1,804; 1,229 | 1,786; 1,230 | 1,280; 1,074 | 113; 89 |
| Other orderers: bare TCP acknowledgements | 894; 332 | 889; 334 | 1,102; 297 | 110; 67 |
| Marker holders | 338; 197 | 332; 190 | 325; 188 | 16; 42 |
| Clients | 200; 200 | 199; 199 | 14; 14 | |
| Delivery and reports | 313; 272 | 204; 177 | 206; 180 | 86; 84 |
| Blocks | 40; 30 | 40; 30 | 32; 25 | |
| Envelopes sent | 937; 621 | 940; 627 | 646; 542 | 52; 43 |
| Syncs, of two fsyncs each | 346; 105 | 348; 105 | 111; 83 | 2; 2 |
| Wake-ups | 4,967; 2,658 | 4,875; 2,656 | 2,425; 2,084 | |
| Verifications | 693; 650 | 694; 654 | 407; 331 | 6; 6 |
| Signatures, from the batches and blocks | 456; 546 | 456; 546 | 136; 115 | |
| System calls * | 9,900; 7,300 | 9,300; 7,400 | 6,400; 5,100 | |
| **CPU, % of a core** | **47; 37** | **44; 35** | **26; 21** | 5; 5 |
| Sent, simulated: proposals, votes and heartbeats | 510; 368 | 510; 368 | 338; 308 | 30 |
| Header signatures | 240; 169 | 240; 169 | 155; 140 | |
| Batches; as many acknowledgements, and as many certificates | 248; 296 | 248; 296 | 23; 23 | |
| Statuses | 24; 24 | 24; 24 | 24; 24 | 6 |

\* One run on the development machine, with all clocks slowed to a quarter. The idle column has only 2 s, and markers are refreshed every 2 s.

I had expected chatter from HTTP/2. There is none: a fixed window turns gRPC's bandwidth pings off, and a bundle costs exactly two packets.

## Each change by itself

| Change | Gain at 12,000 tx/s | Cost |
|---|---|---|
| One connection for both directions | Bare acknowledgements for each envelope: 0.5 to 0.27; at 30 tx/s 0.86 to 0.28 | Responses that wait for a slow orderer count toward the server's memory budget. |
| A vote starts the payload sync, beside that of the consensus log | Simulated: 322 to 132 syncs, and 5 ms | Certification takes 10 to 16 ms longer. No decision waits for it. |
| Batches leave with any vote or header signature, from half the window on | Simulated: 820 to 742 envelopes, and 2 ms | A fifth more batches in the simulation, and a third more with processes |
| Markers go at once only to the fastest write quorum | 161 to 101 calls at 40 blocks a second | A vote waits up to one more far round trip when a near peer stalls. The other holders are up to 100 ms behind. |
| The block interval grows by a third for each undecided proposal | 2,620 to 2,260 packets, and a quarter fewer blocks for every peer | 4 ms at the median and 9 at p99; at 30 tx/s, 20 ms at p99 |

The shared connection needs a token. With only the certificate, a restored copy of an orderer at another address would have received messages, and could have voted.
The markers' model already lets any request be lost, so it covers the smaller set of writes. Four orderers of 0.4.0 and three of 0.5.0 ordered together.

## Latency against CPU time

Three networks ran at a time, each with its leader in the same site. The table omits one or two runs of each row in which the host withheld CPU time. Their p50 / p99 were, by row:
143 / 189 and 139 / 185; 140 / 244; 157 / 205; 139 / 187; 136 / 186 and 140 / 189; 120 / 163; 126 / 175.

| 12,000 tx/s | Blocks | Packets | CPU | p50 / p99, ms |
|---|---|---|---|---|
| 0.4.0 | 40 | 3,540 | 61; 50 | 122 / 153; 117 / 139 |
| All changes but the interval | 40 | 2,620 | 52; 52 | 117 / 142; 116 / 140 |
| **All changes** | 30 | 2,260 | 45; 45; 40 | 121 / 153; 120 / 148; 119 / 149 |
| An interval of 50 ms | 20 | 1,840 | 39; 37 | 134 / 169; 133 / 166 |
| All changes, and header signatures wait for the next message | 30 | 2,085 | 41 | 125 / 161 |
| `raft`, 0.4.0 | 40 | 3,550 | 54; 53 | 108 / 148; 109 / 149 |
| `raft`, 0.5.0 | 40 | 3,220 | 57; 54 | 110 / 150; 105 / 144 |

The default spends on the interval the latency that the other changes gain. `block_timeout_ms` selects the other sides: about 17 for the second row, and 30 to 35 for the fourth; those settings were not run.
In the runs of the first table, the default had 128 / 160 ms and 0.4.0 had 118 / 138. They left the leader's site to chance, which [alone can make 17 ms](ordering-path.md), and is my guess at the cause.

A minimum gap of 12 ms between a link's envelopes gave 482 envelopes for 23 ms in the simulation. An interval of 40 ms gives 499 for 9 ms, and also saves syncs, markers and signatures.

## What stands in the way

Three rounds between all orderers are 36 packets for each block and orderer, and 1,080 of the remaining 2,230. Linux acknowledges every second segment
that has no reply. Half of 0.4.0's packets therefore need 20 blocks a second, which adds 14 ms. The profile of the process is flat, with verifications at 7% and log writes at 6%.

| Not built | Estimated gain | Why not |
|---|---|---|
| The `COMMIT` vote signs the header | A third of those packets, and 20 ms | It needs a quorum from one view, and so another header in peers, proofs and the audit, and new models. Signing without the view can leave a final block that a later view does not decide. |
| The core runs on the transport's thread | 1,100 wake-ups, a tenth of the process | The core writes files, so a hung disk would stop all connections. |
| Acknowledgements only for overdue batches | A tenth of the process | The burst limit, the stall detection and the test for a slow leader all read the certification time. |
| The offset file is synced later | Half the fsyncs, and 6 ms | [Damage would pass as a torn tail](bugs/damage-passes-as-torn-tail.md) again. |
| The leader proposes before its own sync | 4 ms | Only f correct orderers would hold a prepared entry. |

## The replies' memory

A stalled stream of replies charges up to 36 MiB to the server's budget, so we suspected that it could evict other connections. By reading, it is no bug: the budget evicts the largest lease of the largest account
(`BudgetTest.evictsTheLargestLeaseOfTheLargestAccountOnce`), which is that stream unless another holds more, and its orderer then reconnects. No run has stalled several orderers on a small heap.
