# Runs of rules version 2 on separate machines

Each row is one cluster, and each passed `audit --history` with the summaries of all peers. Runs were not repeated or
alternated, and each differs from the last by many changes, so they show no change's gain by itself.

| Run | Commit | Network | Generators | Audited transactions |
|---|---|---|---|---|
| 1 | 37363c7 | Reference setup | 4 machines of 8 cores | 8,573,330; 55 summaries end just below the last block |
| 2 | 207a5743 | The same, on disks that drop unsynced writes | The same | 11,230,670 |
| 3 | d96aeb54 | 247 machines | 8 of 8 cores | 2,052,269 |
| 4 | b425b563 | 967 machines | 16 of 8 cores | 2,050,337; 16 summaries end below the last block |
| 5 | eee98527 | Reference setup | 14 of 4 cores | 20,800,356 |

[The manual](../docs/reference/performance.md) has runs 3 and 4, and runs 11 and later of the [second series](#second-series).

## Throughput

| Run | 60,000 tx/s | 75,000 tx/s | Saturation | Limit |
|---|---|---|---|---|
| 1 | p99 of 550 to 820 ms a second | Up to 2.1 s, with refusals | 73,000 | Relays sent 56 to 71 MB/s for 18 received, while other peers had a third of their CPU free |
| 2 | | 0.8 to 3 s, with refusals at first | 84,000 | All peers equal, after [chains](delivery-chains.md) |
| 5 | | 739 ms for 3 minutes | Not searched | |

Run 2 looked like a miss of 75,000. Its generator machines had up to a core stolen and ran four cold JVMs each, and its ramp
was 40 s. Run 5 gave each generator a machine and a ramp of 75 s, and had the later code. Which of these mattered
is unknown.

At 18.8 µs per transaction, two cores allow 106,000 tx/s on the median peer and 88,000 on the busiest. 100,000 needs
about 4 µs less. State probes are the largest item: key comparison, the block index and cache misses.
[Five more variants](validation-without-values.md) gained nothing.

Under overload, run 5 committed 75,000 tx/s where run 2 had committed about 84,000. 58% of its refusals came from a
peer's full queue, after work had been spent, against 11% in run 2. The SDK's limit changed between them; that it now
admits too much is a guess.

## A faulty member

In run 2 the member shared a machine with three generators, whose p99 rose to 4.4 s, so the run said nothing about the
nodes. In run 5 it had 8 cores of its own. Nothing was refused, and the p99 rose by 89%. A first peer's machine went from
82 to 112% of a core, of which the JIT compiler took 15 more and the workers 7. The worst seconds, up to 844 ms, were in the
first 27 s; in the last 13 s none exceeded 463 ms. So compiling the paths that only such traffic reaches is a likely
cause. Adding them to the [warm-up](warm-up.md) was not tried.

## 967 machines

The [simulation](delivery-chains.md) predicted about 900 ms, after the run on 247 machines had fallen between its two
CPU speeds. The result was 1,224 ms. Neither feedback loop appeared: every orderer kept 2 streams, and peers verified
2,320 roots a second, against 3,069 at a lower rate before.

| Mean ms of an operation | 63 machines | 247 | 967 |
|---|---|---|---|
| Bundling | 10 | 55 | 58 |
| Execution at the own peer | 16 | 69 | 95 |
| Other endorsements and stragglers | 75 | 180 | 247 |
| Ordering, delivery and commit | 200 | 221 | 258 |

The median peer's machine was only 60% busy, and even quiet seconds had a p99 of 970 to 1,100 ms. So most of the miss is waiting: an
operation waits for two root windows of at least 120 ms, the second for the slowest of its bundle's endorsers. The busiest
organizations spill to several peers, which multiplies their window; the longest waits were at `trader1` and `trader2`. All refusals
fell in the first 22 measured seconds. Not tried: asking the other endorsers before the own root is signed, and
dividing the root rate by traffic instead of equally.

A restarted one-core peer needs over a minute, since it validates cold with 40% of its core to spare.

## Second series

All are on the reference setup, and passed `audit --history` with the summaries of all peers, and from run 7 of all orderers. Run 21 lacks
one peer, whose machine was lost. Runs 12 to 22 used three networks at once (A, B and C), which may have shared hosts. Each run began
with new ledgers. A `raft` run before run 9 is void: a stale script killed its orderers, it committed nothing, and it has no audit.

| Run | Commit | Load | Audited transactions |
|---|---|---|---|
| 6 | 53990d72 | Gateways, faults, 75,000 tx/s, overload, 1,008 SDK instances | 11,922,120 |
| 7 | 439c8dc8 | Faulty member; gateways and hot keys, for which 3 and 2 generators started too late | 1,659,070 |
| 8 | 439c8dc8 | 75,000 to 112,500 tx/s | 11,335,052 |
| 9 | 10bbf27c | The same | 8,473,102 |
| 10 | 4c34e49a | Faults under `raft` | 2,410,363 |
| 11 | 4c34e49a | Old ledger | 7,642,259 |
| 12, 13 | f31406e0 | B: 75,000 tx/s, overload, catch-up | 19,080,392; 18,878,930 |
| 14 | f31406e0 | C: the same under `raft` | 18,918,815 |
| 15, 16 | f31406e0 | A: faults under `bft`, and under `raft` | 11,155,554; 7,570,324 |
| 17, 18 | f31406e0 | Twenty minutes: B under `bft`, C under `raft` | 14,790,645; 14,789,915 |
| 19a, 19b | 324ee359 | C, B: 75,000 tx/s, overload | 19,279,133; 19,246,767 |
| 20 | 324ee359 | A: overload of cold nodes, and by 1,008 SDK instances | 4,119,979 |
| 21 | 324ee359 | A: three power losses | 2,038,624 |
| 22 | 324ee359 | C: 75,000 tx/s for 270 s, then `bench validate` | 24,148,769 |

Deviations:
- Runs 12 to 14 ramped from 12,000 tx/s for 40 s and settled for 10 s. Runs 19 and 22 took the workload file's 60 and 15 s, after run 13 had missed
  mostly in its first minute.
- The load began at a fixed time. At the step to 12,000 tx/s, 2 or 3 nodes were not ready in runs 12 to 14, and 21 to 28 in runs 19 and 22.
  In run 20, 52 were not ready at the overload.
- The slow site was the leader's only the first of three times, since the leader was then replaced. The other two refused nothing.
- The two absent orderers returned about 40 s after each power loss, so that the next one began with seven.
- In run 11 the peers' `initial-state.bin` was truncated, in place of its move to an archive disk. 51 of the merges ended before the load did.

### The highest rate

| Run | 75,000 tx/s | 85,000 tx/s | Committed of 112,500 | What changed |
|---|---|---|---|---|
| 6 | 3.7% refused | 3.1% refused | 77,200 | |
| 8 | p99 793 ms | 2.4% refused | 81,200 | [Version cache](version-cache.md), [early results](endorsement-latency.md) |
| 9 | p99 985 ms | p99 993 ms for 20 s | 89,900 | Stage 2 on reused memory, [load control](sdk-load-control.md) |
| 12 | p99 790 ms | | 90,600 | A longer [warm-up](warm-up.md), relief of lagging relays |

Run 6 is the code of run 5 on noisier machines, and starting a flight recording had probably discarded the compiled code of four of its nodes. So one good run
had proved little. 75,000 tx/s is still close to the limit: four of the six long runs refused up to 0.4%, in bursts of a few seconds.
In run 13 the leader's machine was saturated, at 152% of a core with 25% stolen, and it was not slow enough to be replaced.

100,000 tx/s allow 20 µs per transaction on a machine with two whole cores, and these machines stall at about 170% of a core, which leaves 17.
A first peer's machine takes 19.1 µs. 5.7 of them are outside the process, mostly in the network tunnel. The process has no item above 3.4 µs left.
An orderer sends 37 to 62 MB/s, and is the next limit. Fewer bytes per transaction would relieve both.

### Stored bytes

`bench` reported 302 bytes per transaction in runs 17 and 18, where every peer's gauge had grown by 283 and 282. It took each second in which
the gauge fell for a restart, and so left out the files that a merge of the status index frees. That is fixed; earlier reports of runs with
such merges are too high. Before this was found, a bundling window of 24 ms instead of 20 was tried. It raised the simulated p99 of a step on
cold nodes to 1,082 ms, and was dropped.

### Overload

Run 9 met every limit, with 1.4 s in the worst 5 s and refusals within 0.8 s. No later run met both. In run 12 ordering was the bottleneck, and
the clients refused nothing for the first 3 s. Two changes for that case (a8fc271d, 1629ad6a) showed no gain in runs 19a and 19b.
With 1,008 instances the generators' machines were saturated, so that run does not separate the SDK's CPU time from its load control.
The small organizations' share, 16 to 39%, is far below the simulated one.

### Power loss

Run 10 recovered in 21 s, and runs 15 and 16 in 26 to 34 s. In run 15, filling the version cache took a third of a core on every cold peer just as the load
returned, and nodes began a warm-up because they were idle for a second. The fill now waits 60 s, and the warm-up 5 s. Neither
appears in run 21, but it took 33, 31 and 46 s, on machines whose orderers lost a fifth of a core. So the gain is not shown.

In run 21's first recovery, peers listened after 9 s, an orderer had read its markers after 16 s, and six views then failed within 7 s:
cold leaders timed out, and absent orderers were next in turn. Not tried: longer timeouts for the first views after a start.

### A slow leader under raft

It was replaced within 0.8 s in the worst case of run 16. The 3.2 s belong to two organizations' operations that were resubmitted late,
probably because the stall had lengthened their clients' commit timeout.
