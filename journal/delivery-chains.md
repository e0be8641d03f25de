# Delivery along chains, and one score for sources

## Problem

The reference setup saturated at 73,000 tx/s because its relays did. Each sent 56 to 71 MB/s for 18 received. Its
machine was 154% busy with 18% stolen, against 133% and 4% for a third peer. On [967 machines](scaling.md#967-machines),
lagging peers had moved to the orderers, and every peer held a connection to every orderer.

## Shape

A stream of 18 MB/s costs about 12% of a core, of which only 1.5% is the sender's event loop.

| Option | Result |
|---|---|
| Stripes over interior-disjoint trees | Rejected on paper. An organization sends 3 streams and one to its load generator, and should spare its first endorser: 1.33 streams on each of three peers, against 2, 1 and 1 in a chain. But every peer is then interior in some tree, so any slow peer delays the others, and each needs several streams with their own failover. |
| Serialize a block once; parse without a copy | Not built. The event loop's whole share of a stream is 1.5% of a core, and a peer now sends a block about once. |
| A chain per organization | Chosen. No protocol change. It costs the first peer two more hops, and 1,000 peers a depth of 12 instead of 7. |
| A third stream from the orderer of a site with three organizations | Rejected on paper: with its lane, it needs 11.6 of the 12.5 MB/s of a 100 Mbit/s link at 12,000 tx/s. |

A relay also stopped reading once 4 MiB awaited its own validation, which is 0.2 s at that rate. A ready peer now
queues up to 64 MiB more.

The next run on the reference setup saturated at 84,000 tx/s with all peers equally busy. It had other changes
and a slower disk, so it does not show the chain's gain in goodput. [Runs on one machine](gains-by-mechanism.md) show its egress and latency.

## The history and the chain

The history's default peers were 3 and 4. So peer 4 kept one, headed the chain, reported verdicts and collected. With 1,008 clients at 12,000 tx/s, its machine was 166% busy, and peer 2's 59%.

| Option | Judgement |
|---|---|
| Only move the history to peers 2 and 3 | Verdicts come sooner, but the first peer still follows both keepers, and the next request waits for it. |
| Head the chain at peer 2, and keep the history on 3 and 4 | Beside 0.3.0, peers 2 and 3 would follow each other. So all peers would have to change their sources at the activation, at peak. |
| Head the chain at peer 1 | The same, and the first endorser would send a stream. |
| **History on 2 and 3, and peer 1 follows peer 4** | Chosen, in a8a1f9cd. Only a leaf moves, so no mix of releases has a cycle. Event streams move to peer 2, which leaves each peer as many streams as before. |

Peer 1 loses two hops of about 5 ms each. The gain was not measured by itself. The price is that peer 2, the first to take spilled endorsements, keeps a history, which pauses under load.
A head that feeds another chain keeps the old shape, so that it has only two children. With two peers in each of two sites nothing changes: peer 2 has all the roles, since the alternative is the first endorser.

One run with 3 members of 4 peers, in three mixes with 0.3.0 and a rollback, at 30 tx/s, had no cycle, and passed its audit.

## Source selection

`LagDetector`, `StandbyComparator` and five penalty ranges became `SourceSelector`: the [lead and the backoff](../docs/reference/peer.md#failover).
The aim of less code was missed. With stream admission, reporters, the channel cache and the interfaces for
simulated time, delivery grew from 2,100 to 2,500 lines, and from 42 named constants and 10 penalty bounds to 46 constants.

## Simulation

`DeliverySimulation` runs the real monitors, tree, stream admission and root windows for each peer, at 12,000 tx/s.

```sh
mvn -Dquick -DskipTests -pl cli -am package
# Organizations, median CPU speed, seed. Add --root-loop or --source-loop.
java -cp "$(find . -path '*/peer/target/test-classes'):$(find . -path '*/test-support/target/classes'):$(find . -path '*/cli/target/lib')/*" \
    org.wuhollow.peer.sync.DeliveryForecast 240 1 1
```

| Cost, of one core | Source |
|---|---|
| 35% fixed; 7.5 µs per transaction | A line through a third peer's machine at 12,000, 45,000 and 60,000 tx/s, less roots and transfer, plus 6% for the JIT compiler |
| 7 ms per MB sent or received; 50 µs per root | The relays above; Ed25519 |
| Endorsement 27% at 60 organizations and 16% at 240; 400 and 650 bytes per transaction | [The earlier model and runs](scaling.md#model-at-12000-txs) |
| 3 ms per stored MB; 10 ms per handshake; speeds within 12%, and 6% of the machines lose 8 to 30% | Assumed |

The receiver, the SDK's spillover and ordering are models. There are no flushes, compiler bursts or backpressure from
the orderers, so steady figures are optimistic and collapses too deep. The table predates the last changes to failover below. Each row is one seed: 40 s steady, 20 s with
5% of the peers powered off, and 30 s after they all restart in the same millisecond.

| Peers, CPU speed | Variant | Operations' p99 in the three phases, ms | Roots/s in the last | Most streams of an orderer | Peers not ready at the end |
|---|---|---|---|---|---|
| 240, 1 | As built | 776; 788; 799 | 1,002 | 2 | 0 |
| 240, 0.85 | As built | 926; 926; 937 | 1,008 | 2 | 2 |
| 960, 1 | As built | 704; 754; 973 | 2,008 | 2 | 4 |
| 960, 0.85 | As built | 1,051; 1,097; 7,298 | 2,047 | 2 | 35 |
| 960, 1 | 1,000 roots/s | 868; 900; 1,177 | 1,006 | 2 | 1 |
| 960, 0.85 | 1,000 roots/s | 1,108; 1,107; 1,602 | 1,013 | 2 | 8 |
| 960, 0.85 | `--root-loop`: each signer keeps a window of 120 ms | 995; 9,984; 13,954 | 6,290 | 7 | 288 |
| 960, 0.85 | `--source-loop`: backpressure counts as waiting | 1,049; 1,111; 4,966 | 2,057 | 6 | 51 |

The root loop alone makes the network collapse. The source loop, here a change to the new policy and not the old code,
triples the orderers' streams, but stream admission contains it. The root rate is a trade-off: 2,000 a second is
better on the reference CPU, and recovers worse on one that is 15% slower. With 960 peers an orderer has 242
connections from peers and 128 requests a second, and a peer at most 21 connections for delivery.

One audited run on 247 machines at d96aeb54 checks the model, whose prediction came first:

| | Predicted at speed 1; 0.85 | Measured, with 12 peers killed |
|---|---|---|
| p50, ms | 418; 639 | 520 |
| p99, ms | 788; 926 | 839 |
| Roots/s | 1,000 | 1,100 |
| An orderer's streams; connections | 2; 126 from peers | 2; 175 with clients |

The killed peers needed 29 to 76 s to become ready, where the model, which has no cold JVM, gives under 30 s.

What the simulation changed:

| Finding | Change |
|---|---|
| The guess that a score without own backpressure bounds the orderers' egress was wrong. After a cold start under load, fast peers below slow ones were right to leave, and an orderer had 51 streams. | `StreamAdmission` |
| Peers that lost readiness all became reporters: 1,190 connections at an orderer. | A peer that lags itself keeps its delegate. |
| Neighbors that all withheld held a peer for over 10 s, because each change restarted every lead. | Distant nodes keep their lead. |
| With one request per interval in rotation, a power loss of 5% delayed a block by 880 ms. Asking all neighbors at once gave 1,200 ms: grandchildren took the spare streams that the orphans needed. | One more neighbor per interval: under 600 ms. |
| Another draw of dead peers gave 2,520 ms: two dead ancestors in series, a dead standby, and no spare stream. | Reserved streams for grandchildren: 760 ms. An earlier comparison and fewer reservations at orderers: 1,130. No doubling after a refusal: 1,005. A doubled threshold for the third ancestor: 735. Polls every 50 ms in a new stall: 655, and 490 and 715 for two other seeds. These seeds guided the changes. |
| With those reservations, a peer had 7 streams while most peers lagged. | They lapse at 5 streams. |
| Delivery's p99 rises from 90 to 300 ms in the restart phase. A smaller backlog for peers that are not ready did not change that. | None. The cause is probably 48 simultaneous handshakes at each orderer. |

## Peers that are not ready at the end

The later, refitted model ran for 10 minutes at peak after 61 of 960 peers had restarted together (seed 1).

| Median CPU speed | Not ready after 30 s | After 120 s | After 600 s |
|---|---|---|---|
| 1 | 7 | 0 | 0 |
| 0.85 | 17 | 1 | 1 |

The last one had a speed of 0.53, where validation and fixed costs need 0.46 before any network work. It lagged by 22 s, and
was ready 18 s after the load ended. So these peers lack CPU, and do not hang.

## What limits 10,000 machines

On paper, for 2,500 organizations of 4 peers at 12,000 tx/s, the most severe first:

1. **Roots.** At 2,000 a second, an organization signs every 1.25 s, above the longest window, and an operation waits
   for two windows. A window of 120 ms needs about 17,000 verifications a second, most of a core on every peer. This takes
   aggregate signatures, or larger peers. 240 organizations of 40 peers do not have this limit.
2. **Bundles of one.** An organization sends 5 operations a second, so nothing is shared: about 1,000 bytes per
   transaction, 12 MB/s per stream, and 12,000 submissions a second at the orderers.
3. **Connections per organization.** An orderer has 2,500 from reporters and as many from clients. A report
   arrives every 20 s but counts for 3 s, so the orderers' backpressure, which needs a majority, stops working at about
   770 organizations. A sampled committee would bound both. A snapshot needs 834 signers.
4. **A full restart.** Readiness needs each peer's own answers from a quorum: 10,000 handshakes per orderer, 33 s of a core.
5. **The configuration** is 2 MB, and each update carries all of it.

Delivery is not among them: the depth is about 20 hops, and each node's streams and neighbors stay the same.

## Not built

Batches that travel before their header is final. They would hide the hops' transfer time, at the price of a
bounded buffer per lane on every peer.
