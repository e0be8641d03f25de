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

## Release 0.4.0 before its last changes: 59b3663f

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

## What stood in the way of 0.4.0

- **Capacity.** Every peer pays 13 to 14 µs per transaction before it endorses any, against a limit of 5, and the profile of that is flat. The largest member's peers add 4 to 5 µs for endorsement, and nobody else can execute its operations.
  So the network's rate is that of this member's four machines: at 76b9eb51 they were saturated while the median first peer had 61 idle.
- **Latency.** Ordering and commit take 164 ms against 68 of round trips. The rest is three windows, fsyncs, the marker's round trip, a separate round of header signatures (23 ms) and delivery (20 ms). Removing that round changes the protocol, and needs a model first.
- **The tail** belongs to machines that lose their cores. Clients avoid a slow peer, but a quorum cannot avoid two slow orderers out of seven without waiting for the farthest.

## Release 0.5.0, before and after the work on speed

The method and the limits are those above, with each member's peers in two sites and 44 million keys. Each commit has one run, which passed `audit --history` with all nodes and keys.
**The two ran on different machines, and the later ones were slower.** The [alternating runs](reference-runs-0.5.md#against-040) compare; this table only shows where the time goes.
Counters are from 20 to 50 s of each rate. Heights were polled for 8 s: at peak, and at 75,000 tx/s before, but at 130,000 offered after.

| | a957b02b, 12,000 tx/s | 160d1743, 12,000 tx/s | a957b02b, 75,000 offered | 160d1743, 80,000 offered |
|---|---|---|---|---|
| **Result** | p50 257 ms, p99 378 | p50 260 ms, p99 373 | 73,000 committed; overload commits 86,200 | 67,900 committed; overload commits 69,100 |
| **Distance from the limit** | 2.3 times; 2.5 | 2.3 times; 2.5 | 4.5 times | 5.6 times |
| **Operations, ms: median; slowest 1%** | | | | |
| Admission, bundling and signing | 11; 13 | 11; 13 | 14; 16 | 21; 21 |
| Execution at the own peer | 8; 60 | 7; 59 | 45; 320 | 59; 312 |
| Endorsement | 46; 54 | 48; 61 | 80; 190 | 102; 359 |
| The bundle's other endorsements | 16; 13 | 16; 16 | 34; 36 | 41; 62 |
| Submission | 4; 54 | 4; 53 | 11; 19 | 16; 41 |
| Ordering, delivery, validation, fsync | 167; 189 | 166; 182 | 294; 549 | 313; 657 |
| **Machines, ms: half; 90%; last** | | | | |
| Orderers have the median block | 7; 20; 20 | 8; 19; 19 | 8; 27; 27 | 8; 39; 39 |
| Peers have committed it | 29; 50; 98 | 33; 57; 108 | 166; 513; 1,654 | 275; 815; 1,548 |
| The same, at the p99 of blocks | 45; 99; 393 | 48; 104; 253 | 292; 671; 2,698 | 512; 1,702; 2,586 |
| **Median machine, of 200: computes; sends; waits for its disk; is idle** | | | | |
| An orderer | 41; 87; 17; 44 | 40; 55; 8; 94 | 30; 80; 13; 69 | 40; 72; 9; 77 |
| A first peer | 56; 36; 6; 98 | 65; 37; 4; 91 | 104; 47; 2; 44 | 112; 49; 2; 30 |
| A second peer, with the history | 126; 39; 5; 28 | 100; 29; 3; 62 | 122; 57; 1; 8 | 120; 50; 1; 19 |
| **Each second: an orderer; a first peer; a second peer** | | | | |
| Blocks | 40 | 27 | 20 | 20 |
| gRPC messages, both directions | 2,300; 1,118; 264 | 1,601; 1,032; 238 | 1,421; 848; 305 | 1,240; 469; 274 |
| Sent, MB | 9.2; 0.3; 6.6 | 9.1; 0.3; 6.6 | 40; 4; 24 | 41; 2; 29 |
| System calls that read or write | 2,440; 1,474; 12,355 | 1,505; 926; 3,081 | 1,420; 1,975; 3,618 | 1,253; 3,036; 3,791 |
| Times that a thread got a core | 7,481; 3,236; 3,249 | 3,321; 2,785; 1,985 | 4,417; 3,800; 3,609 | 3,667; 3,184; 3,274 |
| Flushes of the disk, of which an fsync causes several | 1,002; 187; 182 | 361; 131; 132 | 638; 114; 110 | 450; 110; 109 |
| Signatures verified | 662; 1,029; 1,017 | 534; 1,028; 1,022 | 336; 1,064; 1,061 | 361; 1,049; 1,048 |

Signatures made were counted only [for orderers on one machine](orderer-packets.md#counts).

At peak the machines wait for round trips and windows. An orderer's means after the changes are admission 9 ms, certification 56, decision 40 and finalization 18, which partly overlap.
The peers most often last were second peers, which keep a history and relay the blocks. Most of the slowest 1% waited longest for a commit that a bank's peer or one of its site's orderers reported.
The banks' generators are 60 ms from those nodes. In overload one second peer was last for 133 of 144 blocks before, and one of the largest trader's for 80 of 145 after.

### What stands in the way of twice the limit

- **Latency** did not move. Three rounds between orderers, and the endorsers' round trip, take most of it. Shorter windows raise the [orderers' CPU time](orderer-packets.md#latency-against-cpu-time),
  and nearly double the peers' requests or verifications. A `COMMIT` vote that signs the header would save about 20 ms and a third of the consensus packets. It was not built.
- **Capacity.** Every peer still pays [13 to 14 µs for each transaction](peer-capacity.md#what-stands-in-the-way), and its machine half a core for the network. The profile is flat.
- **The history** writes [7.8 entries for a transaction](history-throughput.md#what-stands-in-the-way). Fewer need another stored format, with a migration.
