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

[The manual](../docs/performance.md) has runs 3 to 5. Its gateway figure and the faults marked † are from run 2,
where the reports of one generator machine were not collected.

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
