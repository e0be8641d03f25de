# Tuning the path of a transaction on 63 two-core machines

## Problem

The [baseline](baseline.md) saturated its busiest peers at 12,000 tx/s. Every row below is **one
run** under `bft`, on virtual machines whose steal time ranged from 0 to 90% of a core and rose in
the later runs. The runs were not alternated, several hold more than one change, and only run 5 was
audited. They show direction, not the gain of each change.

| Run | Change | At 12,000 tx/s: p50 / p99 | Peer CPU per transaction | Higher rates |
|---|---|---|---|---|
| 1 | `2ecd318` | 590 ms / 1.2% refused | 89 µs | saturates at about 19,000 |
| 2 | Foreign `min_height` from read versions; endorsement spread by load; relay apart from the first endorser; root window 10 to 14 ms; four collectors, a quarter of the nodes each | 338 / 678 ms | 80 µs | 20,000 with a few refusals |
| 3 | `sorted_runs` store, off-heap duplicate index, new admission | 333 / 564 ms | 48 µs | 22,000 with none refused, worst second 0.9 to 1.6 s; about 27,600 of 30,000 |
| 4 | ZGC on all nodes; root window up to three times longer under load | not run | 36 µs under overload | about 28,700 of 30,000; 35,219 of 75,000 |
| 5 | G1 with a 10 ms goal; brief suspension of busy peers | not run | 37 µs under overload | about 27,600 of 30,000; 33,623 of 75,000 |

## What the profiles showed

- A foreign endorser waited for the height at which the caller's peer had executed. A bundle needs
  about 12 organizations, so it waited for the slowest of 12 peers, although most results read only
  old versions. It now waits for the highest version read.
- The first peer of an organization was both its relay and its only endorser, at 192% of 200 while
  the others idled. Spreading evenly would triple the roots that every peer verifies, so clients
  spread only while a peer reports load. Deltas stay at the first peer, or exact reads would starve.
- At 30,000 tx/s each peer verified 2,850 roots a second. With the longer window it verifies 1,920.
- At 30,000 tx/s the median peer uses, in percent of a core: stage 1 and prefetch 35 to 45,
  endorsement 20 to 39, JIT compiler 11 to 18 (still, after 90 s), stage 2 about 10, commit 9, gRPC 10,
  and about 40 outside the JVM, mostly the machines' network tunnel. That leaves a quarter of the
  machine, and the peers with the most steal time have nothing left. They set the p99.

## Collectors

Medians over 14 peers each, at 12,000 tx/s. The groups also differ in their endorsement load.

| Collector | Run 2: JVM CPU, pause | Run 3: JVM CPU, pause |
|---|---|---|
| G1 | 80%, 83 ms | 68%, 17 ms |
| G1, 10 ms goal | | 49%, 9 ms |
| Parallel | 83%, 68 ms | 57%, 38 ms |
| Shenandoah, generational | 97%, 1 ms | |
| ZGC | 101%, 0.2 ms | 53%, under 1 ms |

ZGC became the default for nodes. Runs 4 and 5 do not separate it from G1 with a 10 ms goal, which
uses a little less CPU. ZGC grows its heap slowly on these machines: a load generator needed over 30 s
to prepare 40 million keys, missed its start time and spoiled three runs. It stays on G1.

## Overload: what failed

The guess was that suspensions, which double up to 32 s, move all load to the next peer and overload
it in turn. Run 5 suspended a busy peer for 500 ms only. Admitted p99 went from 4.1 to 5.4 s and the
worst second from 6 to 29 s: clients kept returning to peers that were starved of CPU. The change was
dropped.

The client's limit bounds the mean latency of its operations. The tail belongs to those that need
the few saturated endorsers, whose validation lags by up to 3 to 5 s. Not tried: a limit per required
organization, and moving deltas off the first peer while no exact reader exists.

## Many SDK instances

1,008 instances on 14 load hosts committed 8,040 of 12,000 tx/s, and some operations failed from the
first seconds, at 1,500 tx/s, with timeouts and connections closed during the TLS handshake. Each
instance opens a connection to every organization at once, 14,000 in all, on cold JVMs. Whether the
handshakes, the limit on connections per organization or the load hosts' CPU is the cause is
examined in [scaling.md](scaling.md). The audit passed, with 71,076 duplicates and 15,987 cancellations among 725,704 transactions.
