# Delivery tree and failover

## Problem

Orderer egress must not grow with the peer count, a hop across sites costs 10 to 30 ms, and a source
may be dead, slow or lying. The choices below rest on estimates; only idle CPU was measured.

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
