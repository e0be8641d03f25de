# Where the time goes

The main job on the reference setup: 56 peers and 7 orderers of 2 cores, 14 generators, four sites 20 to 60 ms apart, 1 Gbit/s, 40 million keys, confidential amounts, `bft`, the history on, through the SDK.
The processors were AMD EPYC without AVX-512. One run, which passed `audit --history` with all nodes and keys.

## Method

- **Operations:** the generator's `stages`. The median and the slowest 1% are the mean stages of the operations at those latencies.
- **Machines:** every node polled its own `/status` each 8 ms for 10 s. Clocks were aligned by the fastest of 25 round trips to one host. Times are from the moment when the first orderer had the block.
  The polling costs CPU, so it had a phase of its own, which is not in the other rows.
- **Use:** `/proc/stat`, `/proc/diskstats`, `/proc/net/dev` and each thread's `schedstat`, every 5 s. Figures are percent of one core, so a machine has 200.
  What the host takes is `steal`, which may include its work for this machine's own traffic.
  Sending is the kernel's time with the network's tunnel. That includes the system calls for files, and so overstates it.

**The latency limit** is the round trips of this topology, with no CPU time or fsync. Asking two other members in parallel takes 45 ms on average, and 60 at most. The way to the leader and the three phases of a quorum of five take 68, and 90 at most.

**The rate limit** is the peers' CPU, since each must validate everything. A transaction has 235 bytes. Receiving and relaying them takes 2.6 µs at these machines' bulk cost of 11 ms per MB; parsing and hashing, 1.4; four random memory accesses, 0.4;
the peer's share of 3.3 executions among 56 peers, 0.3; writing, 0.2. The first two come from measured unit costs on faster processors, and the rest are estimates. About 5 µs on 2 cores, less 5% of a core for signatures, allow 390,000 tx/s. A peer's link allows 530,000.

## Before this round's last changes: 59b3663f

| | 12,000 tx/s | 75,000 tx/s offered |
|---|---|---|
| **Result** | p50 261 ms, p99 373 ms | 72,700 committed; p50 544 ms; admitted p99 1,370 ms; 2% refused. Overload commits 86,400. |
| **Limit** | 113 ms; 150 ms for the farthest | 390,000 tx/s |
| **Distance** | 2.3 times; 2.5 times | 4.5 times, in overload |
| **Operations, ms: median; slowest 1%** | | |
| Admission, bundling and signing | 12; 18 | 15; 50 |
| Execution at the own peer | 8; 53 | 33; 190 |
| Endorsement | 61; 83 | 96; 605 |
| Waiting for the bundle's other endorsements | 16; 24 | 37; 77 |
| Submission | 5; 24 | 15; 87 |
| Ordering, delivery, validation, fsync | 164; 206 | 331; 666 |
| Backoff, and the generator | 1; 4 | 2; 70 |
| **Machines, ms: half; 90%; last** | | |
| Orderers have the median block | 8; 63; 63 | 8; 17; 17 |
| Peers have received it | 23; 39; 52 | 59; 104; 186 |
| Peers have committed it | 29; 47; 85 | 130; 390; **3,069** |
| The same, at the p99 of blocks | 40; 90; 240 | 218; 606; 4,300 |
| **Use, of 200: median machine (90% of machines)** | | |
| A first peer computes; sends; waits for its disk; is idle | 49 (60); 28 (32); 2 (3); 117 | 104 (113); 42 (45); 1 (2); 38 |
| A fourth peer, with the history | 93 (99); 22 (28); 3 (4); 79 | 107 (124); 42 (46); 2 (4); 38 |
| An orderer | 43 (74); 62 (75); 9 (10); 78 | 41 (63); 62 (79); 6 (7); 67 |
| A first peer's cores are taken by the host | 5 (20) | 8 (27) |
| Its threads wait for a core | 36 (67) | 215 (288) |
| An orderer sends, MB/s of 125 | 10 (15) | 43 (62) |
| **What the idle machines wait for** | Round trips and windows. An orderer's means: admission 11 ms, certification 55, decision 41, finalization 23, of which some overlap. A hop between peers takes 5. | Peers wait little. Orderers: 20, 75, 64, 27. |
| **Why the last were last** | *Slower machines.* One peer, which lost 111% of a core to its host, was last for 154 of 353 blocks. One orderer, which needed half as much CPU time again as the median one, was last for 290. 44% of the slowest operations were those of one member, whose generator lost 220% of a core. *More work:* every verdict came from a fourth peer, which also kept the history. | *A slower machine:* one peer that lost 64% of a core was last for 64 of 73 blocks. *More work:* the largest trader's peers were at 170 to 175, and it committed 91%. *Waiting for others:* the slowest 1% had 0.76 conflicts each, between a bank's reservation tables. |

At 75,000 tx/s a peer's process takes 16.5 µs per transaction, and its machine 20.

| Thread | Stage 1 | Endorsement | Stage 2 | Event loop | Commit | Flush and compaction | Indexes | Compiler and collector |
|---|---|---|---|---|---|---|---|---|
| µs | 5.2 | 3.2 | 1.6 | 1.7 | 1.3 | 1.4 | 0.7 | 0.6 |

## What followed from it

At 12,000 tx/s machines mostly wait, so coordination decides. The only cheap change was to [move the history](collectors.md) away from the peers that operations wait for.
At capacity the peers are busy, so each needs less to do, and the tail is conflicts and starved machines.

## After them: 76b9eb51

Other machines, with AVX-512, but whose hosts took several times as much CPU time. The generators started late, so the first column follows only 10 s of load, and the peers still spent 18 to 32% of a core compiling.
**These columns show neither a gain nor a loss of the changes.** The limits are the same.

| | 12,000 tx/s for 30 s | 75,000 tx/s offered for 180 s |
|---|---|---|
| **Result** | p50 317 ms, p99 486 ms | 67,200 committed; admitted p99 1,188 ms; 10% refused. Overload commits 76,000. |
| **Distance** | 2.8 times; 3.2 times | 5.1 times, in overload |
| **Operations, ms: median; slowest 1%** | | |
| Admission, bundling and signing | 12; 13 | 14; 42 |
| Execution at the own peer | 12; 84 | 30; 274 |
| Endorsement | 67; 84 | 91; 327 |
| Waiting for the bundle's other endorsements | 21; 28 | 37; 55 |
| Submission | 7; 18 | 12; 40 |
| Ordering, delivery, validation, fsync | 204; 286 | 318; 658 |
| Backoff, and the generator | 1; 1 | 1; 55 |
| **Machines, ms: half; 90%; last** | | |
| Orderers have the median block | 9; 25; 25 | 7; 23; 23 |
| Peers have received it | 29; 59; 82 | 56; 102; 1,221 |
| Peers have committed it | 41; 87; 156 | 124; 559; **4,579** |
| **Use, of 200: median machine (90% of machines)** | | |
| A first peer computes; sends; waits for its disk; is idle | 77 (95); 33 (38); 2 (2); 64 | 88 (109); 37 (42); 2 (2); 61 |
| A second peer, with the history | 125 (144); 31 (36); 5 (8); 27 | 109 (128); 42 (46); 1 (2); 23 |
| An orderer | 42 (62); 56 (68); 8 (9); 56 | 34 (55); 53 (74); 5 (7); 66 |
| A first peer's cores are taken by the host; an orderer's | 18 (72); 24 (113) | 9 (44); 16 (112) |
| **What the idle machines wait for** | Round trips, and two orderers that lost 113 and 70 to their hosts: certification takes 65 ms, and the decision 49. | Other members' first peers are idle because the largest trader's operations are refused at its own peers. |
| **Why the last were last** | *Slower machines:* those two orderers were last for 218 of 355 blocks. The peers most often last lost 16 to 105, or were the largest trader's. | *A slower machine:* one peer that lost 67 was last for every block. *More work on slower machines:* the largest trader's four peers lost 21 to 78, and it committed 58%. |

## What stands in the way

- **Capacity.** Every peer pays 13 to 14 µs per transaction before it endorses any, against a limit of 5, and the profile of that is flat. The largest member's peers add 4 to 5 µs for endorsement, and nobody else can execute its operations.
  So the network's rate is that of this member's four machines: at 76b9eb51 they were saturated while the median first peer had 61 idle.
- **Latency.** Ordering and commit take 164 ms against 68 of round trips. The rest is three windows, fsyncs, the marker's round trip, a separate round of header signatures (23 ms) and delivery (20 ms). Removing that round changes the protocol, and needs a model first.
- **The tail** belongs to machines that lose their cores. Clients avoid a slow peer, but a quorum cannot avoid two slow orderers out of seven without waiting for the farthest.
