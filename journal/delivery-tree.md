# Delivery tree and failover

## Problem

Orderer egress must not grow with the peer count, a hop across sites costs 10 to 30 ms, and a source
may be dead, slow or lying. The first choices rested on estimates; [standbys](#standbys) revised them.

## Options

| Question | Options | Choice |
|---|---|---|
| Shape | Gossip; one heap over all peers; one heap per site | Per site. Gossip sends blocks more than once, and a global heap crosses sites at most hops. Every site has orderers in the reference setup, so no hop crosses sites. |
| Fan-out | At 30,000 tx/s a stream is 12 MB/s, about 5% of a core to send | 2 for orderers, which have the least CPU to spare; 4 per heap for peers. |
| Detecting a withholding source | A timeout on silence; or a proven higher header | The header. An idle network is silent too. Only time spent waiting for the source counts, so a peer's own backlog does not make it switch. |
| Who switches | Every peer below the fault; or the one next to it | The grace period grows with depth, so the subtree stays intact. |
| Returning to the parent | As soon as its head is current; or after a penalty | A withholding parent answers head checks correctly, and each return stalls its subtree again. Its penalty therefore starts at 60 s, against 2 s for a refused connection. |

## Idle cost

With one head check a second to an orderer and one every 2 s to a peer, idle peers used 1.9 to 2.8% of
a core in their first minute (6 peers, 3 orderers, 20 s, a loaded machine). The target is 2%. Idle
checks now run every 2 s and 10 s. The price: a source that starts to withhold while the network is
idle is noticed up to 2 s later.

The same measurement then gave 1.6 to 2.5%. On the peer that was broken down by thread, a third of
that was the JIT compiler and most of the rest the network event loops, which also carry the
transport's pings. A warm JVM was not measured.

## Standbys

On [247 machines](scaling.md#247-machines) the tree above collapsed onto the orderers. Three of its choices were wrong
together. A relay had up to 7 children, more than one core can serve. A stall went unnoticed for a head check plus
400 ms per level. And the only way out led upwards, for at least 60 s.

| Option | Result |
|---|---|
| Two streams at all times | Rejected on paper: it doubles every peer's receiving and sending. |
| A limit on an orderer's streams, then any relay of the site | Rejected on paper: peers that choose without evidence can stream from each other. |
| The standby as the next source after a failed stream | Rejected on paper: a rolling restart stops both parents of a pair at once. |
| Fan-out 3, and a standby in another branch that is used only while it proves to be ahead | Chosen. It costs 10 requests a second per peer, and two more hops at 1,000 peers. |

By itself: 3 organizations of 4 peers on one loaded machine at 400 tx/s, with one relay paused for 3 s. Runs
alternated, nothing was refused, and every audit passed.

| p99 of the worst second, ms | Before | After |
|---|---|---|
| Standbys only within a site | 1,297; 1,120; 977 | 1,361; 1,597; 1,228 |
| Also across sites | 1,063; 1,104; 1,062 | 231; 221; 252 |

The first row was a surprise: each organization had a site of its own, as rival companies may well have, so no
peer had a standby. An earlier series with 4 organizations of 2 peers showed no gain for the same reason.
On 247 machines, the median peer switched to its standby about once a minute.
