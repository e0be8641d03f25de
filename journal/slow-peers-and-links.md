# Slow peers and slow links

## Problem

Three runs showed peers that did not come back. One behind a link of 5 Mbit/s [never got a large block](bugs/large-block-stalls-slow-link.md). With 240 members,
[twelve one-core peers](bugs/slow-peer-spends-core-on-handshakes.md) fell behind for good. And after a site's return at peak, nine of its 14 peers took a snapshot, of which three
[never started again](bugs/reference-copy-never-ends.md).

## A slow link or a trickling source

A receiver cannot tell the two apart from one stream.

| Option | Judgement |
|---|---|
| Let the threshold double without a limit | Rejected on paper. Each block of 15 s would first waste about as long. |
| Count bytes as progress, above a minimum rate | Rejected on paper. A rate that admits 1 Mbit/s lets any neighbor hold a peer for 34 s with one block of 4 MiB. |
| Compare with the rate of the previous source | Rejected on paper. Two nodes that trickle alike hold the peer. |
| **Probe another node while the stream continues** | Chosen. Two streams share a slow link about equally, and a fast link shows at once. No progress is lost unless the probe wins. |

The tester's script gives one peer a link of 5 Mbit/s, which needs 11 to 13 s for the whole ledger. The times are from the end of the load, on three shared cores.

| Version | With a block of several MB | With small blocks only |
|---|---|---|
| Before | Never | 35 to 41 s |
| A probe only for a block that is 70 ms late | 27 and 34 s, after 15 changes | 26 s, after 15 changes |
| A probe for every partial block, and for 10 s after one that found the link full | 53 s after 19 changes; 13 s after 2 | 3 s, after 1 change |
| A higher rate must also last until the probe has a quarter of the partial block | 12, 41, 14, 12 and 34 s | 11 s, after 3 changes |
| **A left connection is closed unless it answers within 250 ms** | 13, 10, 9 and 10 s | Not run |

The first version still changed between two blocks: a TLS record takes 26 ms on that link, and until it is complete no block has arrived in part.
The guess for the slow run of the second was a source that is silent for 500 ms, as after a lost packet. That can happen, but its fix left the slow runs. Their logs showed changes before any byte had arrived.
A cancelled stream's megabytes stay in the source's socket, so a later stream on that cached connection seems silent. Closing only connections with a partial block had missed those that were left earlier.

## Connections

A cold JVM on one core pays about 30 ms for a handshake, not the 10 ms that the simulation assumes. Half of that is the JIT compiler, and the rest has a flat profile. So the remedy is fewer handshakes.

One JVM on one core made both searches once against stub servers on loopback, alternately with the old code, three times each, on a loaded machine:

| Network | Search | Handshakes before; now | CPU s before | Now |
|---|---|---|---|---|
| 60 members of 4 peers | Updates | 53 to 60; 21 | 2.8; 1.5; 1.2 | 0.9; 0.7; 0.8 |
| | Replay sources | 24; 5 | 1.2; 0.5; 0.4 | 0.2; 0.2; 0.2 |
| 240 members of one peer | Updates | 92; 81 to 83 | 3.2; 2.9; 4.5 | 2.2; 3.0; 3.1 |
| | Replay sources | 24; 5 | 0.7; 0.5; 0.6 | 0.2; 0.3; 0.3 |

Beside three busy threads, the search among 240 members took 4.3 to 4.9 s before and 4.7 to 6.1 s now, and no call timed out with either. So at that size the gain is only that a slow peer no longer searches at all.
A run of the old code on 247 machines had logged 2,070 such timeouts.

The search for updates still needs a third of the members, so that one of them is correct. A random sample of 16 would fail with a probability of about 3^-16, and cost the same at any size.
It was not built, since it would replace a guarantee by a probability.

## Replay or snapshot

The returning peers of the reference setup replayed at 70 to 160 blocks a second, against 40 live, on a cold JVM. After 15 s the planner predicted that a snapshot would save a few seconds. The snapshots took 12 to 25 s,
since their sources were busy and refused further ones. A peer that only replayed was ready first. A snapshot must now save 30 s. This has not been run at full size again.

A replay also verified each block twice, once to blame its source. Those threads took 10 to 12% of a core, parsing included. It now verifies a second time only a refused block.

## Fixed costs

At 12,000 tx/s and 40 blocks a second, on the reference setup:

| A peer's messages for delivery, per second | Before | Now | Grows with the members |
|---|---|---|---|
| Blocks received; sent | 40; 0 to 80 | The same | No |
| Head polls of a neighbor, made; answered | 10; 10 | 2; 2 while blocks flow | No |
| Reports to orderers | 3.5 | The same | No. An orderer gets 28, and at most 130. |
| Checks of the source, the delegate and a commit hash | 1 to 2 | The same | No |
| New connections | 0 | 0 | Only the search for updates, at a start |

The new rate of polls is by design. In `DeliverySimulation` with 60 members at a median speed of 0.66, a peer answered 4.5 head requests a second instead of 12, and delivery's p99 stayed at 190 to 200 ms.

There is no gossip, and no acknowledgement above TCP. `head-monitor` took 0.9% of a core, and the receiver 2.6%, half of it for the header's five signatures.

`DeliverySimulationTest.laggingPeersDoNotPileOntoAnyNode` requires over 100 lagging peers. It had 98 after this change, and 100 after the next, so its median speed fell from 0.46 to 0.44; its bounds are the same. At 0.45 and 0.455 it had shown a seventh stream at one peer:
children could return to a relay that had given their streams away. A peer now keeps room for them.

## Slow relays attract streams

In that run on 247 machines, peers whose commits were 100 to 400 blocks behind still sent up to 5 streams, at 7 to 13 MB/s. They relay before they validate, and so are ahead of other sources.
A node's larger backlog now lengthens the lead that it needs. Ending such a peer's streams was not tried, since in overload every relay has a backlog. The simulation above ran for 30 s with three seeds:

| Version | Peers over 1 s behind at the end | Their streams | Longest delay of a block, ms |
|---|---|---|---|
| Polls every 100 ms | 8; 7; 15 | 14; 12; 15 | 745; 615; 680 |
| Fewer polls | 4; 6; 16 | 5; 10; 13 | 615; 730; 705 |
| **Also a longer lead** | 4; 3; 9 | 1; 5; 10 | 890; 580; 1,040 |

## What stands in the way

- **Latency.** The receiver needs 0.65 ms of CPU time for a block, of a hop's 5 ms. The rest was not broken down, and nothing here shortens it. Fewer hops would need more streams from the orderers, which have the least CPU time to spare.
- **The return.** A cold peer spends 30 to 40% of a core on compiling, and as much in the kernel, while it replays. It needs 5 s to open its ledger, and gains 30 to 120 blocks a second on a lag of 2,800. So a return after a minute takes 40 s or more.
- **Slow machines.** The slowest tenth of the one-core machines fell behind at peak, also without any stream to send. Only cheaper transactions help them.
