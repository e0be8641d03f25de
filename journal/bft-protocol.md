# Which Byzantine protocol

## Problem

Seven orderers at four sites, 20-60 ms apart by round trip. The end-to-end p99 budget is 500 ms, of
which endorsement, batch replication, header signatures and delivery take about 250. Values are lists
of batch certificates, a few KB at about 40 a second, so the leader's bandwidth is irrelevant. Two
dead orderers must cost no recurring timeout, and an idle network must make no blocks.

## Options

On paper only, from memory of the publications; none of the rejected ones was built. The one-way delay d
is 30 ms. Messages are per value for n = 7.

| | PBFT, stable leader | Jolteon / HotStuff-2 | Simplex |
|---|---|---|---|
| Proposal to decision at all replicas | 3d = 90 ms | 5d = 150 ms | 3d = 90 ms |
| Interval between proposals | any; 16 in flight | 2d | 2d |
| Worst wait for the next proposal | 0 | 60 ms | 60 ms |
| Worst total | 90 ms | 210 ms | 150 ms |
| Messages | 6 + 36 + 42 = 84 | 12 under load | 6 + 42 + 42, and 42 forwarded certificates |
| Two dead orderers | one timeout, once | two timeouts per rotation, unless a leader reputation is added | the same |
| Idle | silent | needs empty blocks to flush the chain | needs empty iterations, or a pause rule |
| Slow or censoring leader | needs a monitor | rotates away, but returns every seventh round | the same |

Linear communication buys little at n = 7: PBFT costs a replica 12 or 13 small messages each way and
at most 9 verifications per value. At 40 values a second and 0.12 ms per isolated message, that is about
0.14 of a core, less when messages share a frame.

## Choice

PBFT. It has the lowest latency, and it is the only one of the three that handles dead orderers and
idleness as published. Its price is the leader monitor.

Two parts differ from the 1999 paper. The safety argument for the combination is in docs/reference/bft.md; it is
not machine-checked beyond the rejoin model and the simulator.

- **Hash-chained entries.** The paper's view change carries a checkpoint and one certificate per open
  sequence number, and the rejoin rule would have to transfer all of them. With a chain, the lock is one
  certificate, a block header can name the resume point with one hash, and a catch-up authenticates
  many entries with one certificate.
- **Wishes before a view change.** In the paper, a replica that times out stops voting until the others
  follow. With two orderers dead, one such replica halts the network until the next timeout. A wish
  promises nothing, and a quorum of them is the view certificate that the rejoin rule needs.

## Designs dropped on paper

- *Overwriting the log suffix at a view change, as Raft does.* If that view then fails, a later one
  can choose the older lock, whose entries nobody has any more. Undecided entries are a tree instead.
- *Starting a view with an empty entry.* Each failed view could add one, without bound. The base is
  prepared again, and new entries wait until it commits, which costs two delays per view change.
- *No new-view message in the first view.* A replica could then vote in an epoch that no quorum has
  entered, and forget it.
- *A rejoin rate limit per requester.* Two liars and one correct replica reach f + 1 wishes, so the
  liars could spend each correct replica's allowance in turn. Every view change now draws from one budget.
- *Backoff for the heartbeat timeout.* Delay does not widen the gaps between heartbeats, and restarts
  would have pushed failover beyond 3 s.

## Results in simulated time

`ClusterScenarioTest` asserts these for d = 30 ms and 2 ms fsyncs: a decision within 96 ms; within
1.5 s when the leader and its successor die together; within 98 ms for the next 100 values.
