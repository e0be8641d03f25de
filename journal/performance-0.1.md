# Performance of release 0.1.0

These figures are from separate machines. [Performance on one machine](../docs/reference/performance-single-machine.md)
has validation alone, a nearly idle network, other workloads, the gateway and the ratio to commit
`2ecd318`, and [sizing](../docs/reference/sizing.md) has the resource use.

## Method

14 organizations of 4 peers and 7 orderers, each on a virtual machine with 2 AMD EPYC cores and 8 GiB,
and one load generator per organization on other machines. Four sites are 20 to 60 ms apart (round
trip), at 1 Gbit/s. There are 40 million keys and 1,000 signers, with TLS, fsync and default settings.

**Every figure is from one run.** The machines' network tunnel takes 20 to 60% of a core, their
processors differ by up to a factor of 2, and their hosts steal up to 90% of a core at times. Figures
marked † are from a build without the present request routing and peer JVM options. The twenty-minute runs,
`overload-then-faults.yaml`, hot keys under `raft` and the failures without a mark predate [standbys](../docs/reference/peer.md#failover). The journal names the
commits of the [earlier](routing-under-load.md#runs) and the [later](scaling.md#runs) runs.

```sh
wuhollow cluster init --dir D --hosts hosts.txt --orgs 14 --peers-per-org 4 --orderers 7 \
    --ordering bft --workload workloads/harvest-peak.yaml --set monitoring_host=0.0.0.0
wuhollow orderer --dir N          # or: wuhollow peer --dir N, on each node's host
wuhollow bench --dir D --as ORG --workload W --start-at T --report ORG.json --history ORG.history
wuhollow bench merge *.json --report report.json
wuhollow audit --dir PEER --summary OTHER.summary ... --history ORG.history ...
```

To offer 75,000 operations a second, the generators had 37 cores and 4 GiB of heap each. Every run
whose figures are on this page passed `audit --history`.

## Twenty minutes at peak

`workloads/harvest-peak-reads.yaml`: 12,000 tx/s and 6,000 point reads/s.

| | `bft` † | `raft` | Goal |
|---|---|---|---|
| Committed | all 14,398,665 | all 14,402,439 | |
| p50, p99 | 300 ms, 414 ms | 276 ms, 466 ms | p99 of 500 ms |
| Median second's p99, in steps of 4 minutes | 389, 375, 387, 367, 369 ms | 321, 326, 424, 385, 364 ms | No upward drift |
| Point reads, p99 | 28 ms | 20 ms | |
| Largest lag of a running peer | 118 ms | 315 ms | 1 s |
| Stored per transaction | 306 bytes | 324 bytes | 500 bytes |
| Peer CPU per transaction | 50 µs | 42 µs | |

Under `bft`, three peers were restarted in the last 100 s, and the audit covered 54.

![p99 per second under bft](plots/twenty-minutes-p99.svg)

## Higher load

| Offered tx/s | Workload | For | `bft` | `raft` | Goal |
|---|---|---|---|---|---|
| 30,000 | `overload.yaml` | 60 s | All committed; p50 396 ms, p99 531 ms | All committed; p50 360 ms, p99 464 ms | p99 of 1 s |
| 36,000 | `overload-then-faults.yaml` | 25 s | All committed; p99 629 ms | | |
| 42,000 | The same | 25 s | 39,577 tx/s; 5% refused | | |
| 60,000 on nodes with 4 cores | `four-cores.yaml` | 40 s | All committed; p50 407 ms, p99 594 ms | All committed; p50 358 ms, p99 497 ms | p99 of 1 s |
| 12,000 from 1,008 SDK instances | `many-clients.yaml`, `--sdk-instances 72` | 40 s | All committed; p99 737 ms; 516 bytes per transaction | All committed; p99 587 ms; 510 bytes | p99 of 1 s |

In the plot, each point is one phase of the `overload-then-faults.yaml` run, and a cross means that over 1%
were refused.

![Latency versus load](plots/latency-versus-load.svg)

### Budget at 30,000 tx/s

Medians over the nodes, from their threads' CPU time and stage metrics. The model adds up unit costs,
such as 47 µs per signature verification and 4 µs for state access in a hash table.

| An endorsing peer, `raft` run | µs per transaction of the network | Model |
|---|---|---|
| Stage 1: 0.066 verifications, decoding, hashing and state reads | 10.7 | 7 |
| Endorsing a tenth of the transactions | 8.3 | 5 |
| Stage 2 | 2.3 | under 1 |
| Log and state writes | 2.0 | 2 |
| State flush and compaction | 3.0 | 0.3 |
| gRPC and TLS | 2.7 | 2 |
| Whole process; 2 cores offer 67 | 32 | 17 |

| Mean time of an operation in each [stage](../docs/reference/benchmark.md#stages), ms | `bft` | `raft` |
|---|---|---|
| Admission, bundling and signing | 14 | 13 |
| Execution at the own peer | 28 | 27 |
| The other endorsements: one round trip, and the bundle's stragglers | 83 | 81 |
| Submission | 7 | 5 |
| Ordering (three round trips under `bft`), delivery and commit | 264 | 237 |

## Overload

`workloads/overload.yaml` offers 75,000 operations a second for 60 s, which is 2.5 times 30,000.

| | `bft` | `raft` | Goal |
|---|---|---|---|
| Commits a second | 43,018 | 45,596 | 27,000 |
| p99 of admitted operations | 2.6 s | 2.9 s | 3 s |
| The same in the worst second | 3.6 s | 11 s | |
| p99 of the time to a refusal | 845 ms | 834 ms | 1 s |
| Lowest share committed, of the five organizations that offered under 2,143 tx/s | 97.2% | 96.3% | 95% |
| p99 at most 1 s again after | 0 s | 4 s | 20 s |

In each run, about 80 of 1.8 million refusals came only at the operation's timeout. The eight organizations
that offered over 5,000 tx/s committed 3,700 to 5,900 each.

## Hot keys

`workloads/hot-keys.yaml` for 60 s, with a shifting ranking: 3% of 12,000 tx/s
on 300 balances, and one exact adjustment a second on the hottest. The goals are 99.9% committed, 1.05 ordered
attempts, and an exact p99 of 5 s. A block timeout of 200 ms fills blocks of 2,000.

| Plugin, block timeout | Hot operations | Their p99 | Exact adjustments | Their p99 | p99 of all |
|---|---|---|---|---|---|
| `bft`, 25 ms (default) | all 21,265, 1.000 attempts | 1.3 s | all 436, 1.000 attempts | 1.1 s | 391 ms |
| `bft` †, 200 ms, for 90 s | all 31,678, 1.000 attempts | 2.6 s | all 572, 1.003 attempts | 2.7 s | 720 ms |
| `raft`, 25 ms | all 21,239, 1.000 attempts | 1.2 s | all 390, 1.000 attempts | 1.0 s | 411 ms |
| `raft`, 200 ms | all 21,184, 1.000 attempts | 1.4 s | all 355, 1.000 attempts | 1.1 s | 525 ms |

## Failures at 12,000 tx/s

"Settled" is the time until a second has no refusal and a p99 of at most 1 s. The goals are a pause of
at most 3 s, settling within 10 s, and service within 60 s of a power loss. The
[journal](failures-at-peak.md) has further faults.

| Fault | `bft` | `raft` |
|---|---|---|
| The leader loses power † | Pause 1.5 s, settled in 3 s | Pause 2 s, settled in 5 s |
| 2 (`bft`) or 3 (`raft`) orderers die, with the leader † | Pause 1 s, settled in 4 s | Pause 2 s, settled in 4 s |
| The leader and another orderer equivocate, stall, censor or withhold † | Pause at most 2 s, settled in 1 to 6 s | |
| They forge and withhold blocks, order bad bundles and flood messages | No pause, settled in 3 s | |
| One equivocates, and the other then leads while it withholds batches, forges blocks and censors ([plot](plots/failures-withholding-p99.svg), from second 45) § | Settled in 3 s | |
| Both withhold batches, votes or blocks from two orderers (from second 76) § | Worst p99 0.6 s | |
| The leader stalls, and the other forces view changes and censors (from second 107) § | Settled in 2 s; one later second had a p99 of 1.5 s | |
| They flood their lanes with replays | No pause, settled in 3 s | |
| They flood their lanes with garbage | No pause; one of 17 seconds had a p99 over 1 s, at 1.3 s | |
| A first peer and a relay die, pause or get a slow disk † | Worst p99 1.7 s | Worst p99 1.4 s |
| A relay pauses, and its children have standbys ‡ | Worst p99 0.5 s | Worst p99 0.5 s |
| The leader is stopped with SIGTERM ‡ | Worst p99 1.0 s | Worst p99 1.1 s |
| A site is cut off for 12 s † | 5,000 tx/s go on; settled 15 s after the heal | 5,100 tx/s; 27 s |
| Every node restarts, one orderer and one peer per organization at a time | Worst p99 2.3 s; 7.3 s while two orderers were down † | 110 s; 0.35% refused, worst p99 2.5 s |
| All peers and orderers lose power † | Nothing acknowledged lost; first commit 21 s after the start | Nothing lost; 18 s |
| The same ‡ | Nothing lost; 8 s, and a p99 of 1 s after 32 s | Nothing lost; 9 s and 32 s |

§ With standbys, and 6,000 reads a second.

‡ With 21 peers and 4 million keys, in the [release check](release-check.md).

![Goodput through failures](plots/failures-bft-goodput.svg)
![p99 through failures](plots/failures-bft-p99.svg)

### Catching up

Both peers returned together under `bft`, and one of their sources lied. The p99 is that of the next
120 s, against 40 s without a fault. The network's p99 was 414 ms against 455 ms.

| Peer | Start to ready (goal: 300 s) | p99 of its organization (goal: at most +20%) |
|---|---|---|
| 10.5 million transactions behind | 74 s | 428 ms against 492 ms |
| Empty disk | 99 s | 310 ms against 365 ms |

Running clients notice a ready peer within 32 s, and then raise its share over 30 s. The plots show the
whole run of `workloads/overload-then-faults.yaml`.

![Goodput through overload, lying orderers and catch-up](plots/overload-goodput.svg)
![p99 of the same run](plots/overload-p99.svg)

## Larger networks

`workloads/many-organizations.yaml`: organizations of 4 peers with **one core** and 4 GiB, 7 `bft` orderers, a
million keys, and generators that share hosts. The goal of 12,000 tx/s at a p99 of 1 s is **missed** at both sizes.

| | 247 machines ([plot](plots/247-machines-p99.svg)) | 967 machines ([plot](plots/967-machines-p99.svg)) |
|---|---|---|
| Organizations; cores of an orderer; generator hosts | 60; 2; 4 | 240; 4; 12, and no bandwidth limit |
| Rate on the ramp at which p99 passed 1 s | 9,300 tx/s | 8,100 tx/s |
| Of 12,000 tx/s for 60 s: committed, refused | 11,720 tx/s, 2.6% | 9,627 tx/s, 17% |
| p50, and p99 of admitted operations | 497 ms, 1.1 s | 701 ms, 23 s |
| Orderer egress does not grow | Met | **Missed**: lagging peers stream from orderers |
| Cause | All peers merged their state at once. Merges are now staggered; the [one run](scaling.md#247-machines-with-staggered-flushes) with that has no audit, and does not count. | Signature verification saturated the slowest machines, and 61 peers fell behind. |

The [journal](scaling.md#247-machines-with-standbys) has the profiles. The next table has the median
node at 12,000 offered tx/s, and the highest in parentheses. The 63 machines are those of the twenty minutes
under `raft`, with reads.

| Per node | 63 machines | 247 machines | 967 machines |
|---|---|---|---|
| First peer's process, % of a core | 66 (76) | 52 (64) | 56 (74) |
| Relay's process, % of a core | 43 (50) | 47 (57) | 56 (71) |
| Verifications a second at a peer | 1,411 | 1,682 | 3,069 |
| Connections of a first peer | 37 (39) | 85 (87) | 247 (685) |
| Connections of an orderer | 73 (74) | 273 (279) | 1,167 (1,193) |
| Messages a second to a first peer | 552 (636) | 222 (391) | 136 (663) |
| MB/s to a first peer | 4.0 | 5.1 | 6.5 |
| MB/s from a relay | 15 (22) | 15 (20) | 18 (57) |
| MB/s from an orderer | 10 (16) | 14 (20) | 47 (71) |
| Block streams of an orderer | 2 (2) | 2 (2) | 10 (12) |
| Peers above a first peer in the planned tree | 1 (2) | 3 (4) | 4 (5) |
| Stored bytes per transaction | 324 | 437 | 673 |
| Genesis file, KB | 14 | 51 | 195 |
