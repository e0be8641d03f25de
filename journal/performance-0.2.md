# Performance of release 0.2.0

These figures are from separate machines. [Performance on one machine](../docs/reference/performance-single-machine.md)
has a nearly idle network, other workloads, the gateway and the ratio to earlier versions.
[Sizing](../docs/reference/sizing.md) has the resource use.

## Method

14 organizations of 4 peers and 7 orderers, each on a virtual machine with 2 AMD EPYC cores and 8 GiB.
Each organization has one load generator, on a machine with 2 or 4 cores, and all its machines are in one site. Four sites
are 20 to 60 ms apart (round trip), at 1 Gbit/s. There are 40 million keys and 1,000 signers, with TLS,
fsync and default settings. Every operation has a random reference. Nodes ran as root, under `bft` unless stated.

Every run passed `audit --history`. Semicolons separate runs, and a **bold** figure misses its limit. The machines are noisy:
their network tunnel takes 15 to 60% of a core, and single machines lose up to a core to their host. The
[journal](reference-runs.md) names each run's commit and its deviations from this method.

```sh
wuhollow cluster init --dir D --hosts hosts.txt --orgs 14 --peers-per-org 4 --orderers 7 \
    --ordering bft --workload workloads/harvest-peak.yaml --set monitoring_host=0.0.0.0
wuhollow orderer --dir N          # or: wuhollow peer --dir N, on each node's host
wuhollow bench --dir D --as ORG --workload W --start-at T --report ORG.json --history ORG.history
wuhollow bench merge *.json --report report.json
wuhollow audit --dir PEER --summary OTHER.summary ... --history ORG.history ...
```

## Twenty minutes through gateways

`workloads/harvest-peak-reads.yaml` with `--via gateway`: 12,000 tx/s and 6,000 point reads a second. Every operation
committed, and every read was answered. The limit for the p99 is 400 ms.

| | `bft` | `raft` |
|---|---|---|
| p50, p99 | 264 ms, 346 ms | 280 ms, 384 ms |
| p99 of each five minutes, ms | 343, 338, 365, 338 | 369, 370, 357, 414 |
| p99 of reads | 27 ms | 37 ms |
| Growth of `wuhollow_ledger_bytes` per transaction | 283 bytes | 282 bytes |

## Highest rate

75,000 tx/s after a ramp, as in `workloads/highest-goodput.yaml`. Refused operations count in the p99, whose limit is 1 s.

| Plugin | Seconds | p99, ms | Refused |
|---|---|---|---|
| `bft` | 180 | 790; **1,030**; 697; 796 | None; 0.34%; none; 0.38% |
| `bft`, while every peer starts a merge of its whole state | 270 | 820 | 0.41% |
| `raft` | 180 | 806 | 0.15% |

| An organization's first peer in the first run, median | µs per transaction of the network |
|---|---|
| Stage 1: root signatures, decoding, hashing and state probes | 3.4 |
| Endorsement | 2.6 |
| gRPC, TLS and receiving blocks | 1.8 |
| Stage 2 | 1.5 |
| State flush and compaction | 1.3 |
| Log and state writes | 1.1 |
| Whole process | 13.3 |
| Whole machine; 2 cores offer 26.7 | 19.1 |

With [`bench validate`](../docs/reference/validation-benchmark.md), three of the peers each validated and committed 20 million transactions
of the longest run again, merges included, at 290,600; 263,700; 226,700 tx/s.

## Overload

112,500 tx/s are offered for 15 or 20 s. The limits are 2 s for the p99 of the admitted operations in every 5 s, and
1 s for a refusal. An organization below an equal share should commit 99% of its operations.

| Case | Committed tx/s | Admitted p99 of the worst 5 s | p99 of refusals | Small organizations |
|---|---|---|---|---|
| After 75,000 tx/s, four runs | 82,600 to 90,600 | 1.9 to **3.2 s** | 0.9 to **2.1 s** | 100% |
| The same under `raft` | 83,800 | 2.0 s | **1.1 s** | 100% |
| Nodes that are still warming up | 59,300 | **3.1 s** | 0.9 s | **71%** |
| 1,008 SDK instances, three times in one run | 28,900 to 40,500 | **2.6 to 9.3 s** | **1.5 to 5.7 s** | **16 to 39%** |

The generators' machines were saturated in the last case. 1,008 instances have a p99 of 742 ms at 12,000 tx/s, and 1.4 s at 24,000.

## Hot keys

`workloads/hot-keys.yaml` with 15% of 12,000 tx/s on 300 balances that shift every 15 s, and one exact adjustment a second on
the hottest. In three periods of 20 s, every operation committed, in 1.000 ordered attempts. The p99 was 612; 699; 809 ms for
hot operations, and 0.8; 1.0; 1.3 s for exact adjustments.

## Faults at 12,000 tx/s

Each fault ran three times, and the table has the worst second's p99 of all three. None refused an operation.
A slow node runs for 30 of every 200 ms. The limits are 2.5 s for orderers and 1 s for a peer.

| Fault | `bft` | `raft` |
|---|---|---|
| The leader is killed, under `raft` with two other orderers | 1.4 s | 2.4 s |
| The leader pauses for 5 s | 1.4 s | 1.7 s |
| The leader is slow | 2.0 s | **3.2 s** |
| The leader delays proposals, and its successor censors its clients | 2.1 s | |
| A peer is killed, restarts, pauses or is slow | 570 ms | 565 ms |

| Event | Result |
|---|---|
| The rate goes from 10 to 12,000 tx/s at once | The worst second has 468; 793 ms, and 466 under `raft`. If a third or more of the nodes are not ready yet, it has up to 1.3 s, with refusals. |
| One member runs [`FaultyMember`](../docs/reference/faulty-members.md) for 30 s, three times | Nothing is refused, and the p99 of all operations rises from 362 to 413; 370; 393 ms. |
| The machines of the leader's site have 100 Mbit/s and lose 0.5% of their packets for 21 s | The leader is replaced. Operations that need no member there all commit, with a worst second of 918 ms. Of the others, 19,600 are refused. |
| Every node loses power, and two orderers stay away | Nothing is lost, and no operator acts. The first second without refusals and with a p99 under 1 s comes 27 to **46 s** after the nodes start (six times; limit 30 s), and 26 to 29 s under `raft` (three times). Single later seconds reach 1.8 s. |
| An update removes an orderer | Nothing is refused, and the worst second has 3.4 s. |

| A peer is ready after | Seconds | Limit |
|---|---|---|
| A plain restart, six times | 5.9 to 11.6 | 12 |
| SIGKILL, six times | 7.9 to 18.0 | |
| Missing 10 million transactions | 53; 57; 47 | 60 |
| Losing its `data/` | 62; 61; 65 | 75 |

These runs cover both plugins. The last two recoveries ran together, and raised the network's p99 by at most 4%.

## An old ledger

`workloads/old-ledger.yaml` through the SDK, once: 160 million keys, 600 million earlier references, and disks of 3,000 IOPS and 125 MiB/s.
All 12,000 tx/s committed for 10 minutes, beside 6,000 reads a second, at a p99 of 380 ms (limit 500). After the first minute, every peer was
asked to merge its whole state, which took 350 s at the median peer. Meanwhile a peer of the busiest organization started with an empty disk, and was ready after
276 s (limit 300).

## Larger networks

`workloads/many-organizations.yaml`: organizations of 4 peers with **one core** and 4 GiB, a million keys, no
bandwidth limit, and generators that share machines. After 50 of the 120 measured seconds, 5% of the peers are
killed; they restart together 10 s later. The goal is 12,000 tx/s at a p99 of 1 s. Each size ran once, on a build
without early results and the shared [root window](../docs/reference/endorsement.md#roots), whose effect at these sizes is only
[simulated](endorsement-latency.md).

| | 247 machines | 967 machines |
|---|---|---|
| Organizations | 60 | 240 |
| Committed | All 1,442,748 | 1,438,962; 0.11% refused |
| p50, p99 | 520 ms, 839 ms | 645 ms, **1,224 ms** |
| A killed peer is ready after | 29 to 76 s | 35 to 151 s; 2 of 50 were not ready by then |

The next table has the median node at 12,000 tx/s, and the highest in parentheses.

| Per node | 63 machines | 247 machines | 967 machines |
|---|---|---|---|
| First peer's process, % of a core | 55 (72) | 40 (52) | 49 (69) |
| Last peer's process, % of a core | 35 (52) | 37 (49) | 47 (71) |
| Orderer's process, % of a core | 53 (77) | 60 (67) | 72 (76) |
| Verifications a second at a peer | 1,020 | 1,100 | 2,320 |
| Connections of a first peer | 40 (42) | 79 (80) | 259 (263) |
| Connections of an orderer | 79 (82) | 175 (178) | 452 (457) |
| MB/s to a first peer | 3.9 | 6.1 | 8.4 |
| MB/s from a last peer | 6.5 (6.5) | 5.9 (18) | 8.9 (25) |
| MB/s from an orderer | 9.4 (12) | 17 (20) | 24 (29) |
| Block streams of an orderer | 2 (2) | 2 (2) | 2 (2) |

The bytes grow because more organizations send smaller bundles, which share fewer endorsements.
