# The loss of a site

## Problem

No run had spread a member's peers over sites. The fear was delivery: a site's relays die at once, and each dead relay on a path could cost a timeout.

## Delivery

That guess was wrong, and delivery did not change. Each site has its own tree under its own orderers, so a lost site takes no relay from another.
`SiteLossSimulationTest` runs the real monitors, with each member's peers in two sites and orderers in four. Each row is the worst of the four losses.

| Organizations, sites | Longest delay of a block at the loss, ms | At a ready peer after the return |
|---|---|---|
| 14, 4 | 12 | 144 |
| 60, 4 | 49 | 616 |
| 14, 12 | 376 | 112 |
| 60, 24 | 424 | 191 |
| 240, 8 | 395 | 1,296 |

Sites without orderers lose their one link, and their root changes its source once. The cause of the delay after a return was not examined. The model has no cold JVM
there, and an orderer returns with all blocks.

The reference setup agreed, at 14fc5bac: with the leader's site silent for a minute, nothing was refused, the worst second had 1.57 s, and the return did not show.

## Placement

| Question | Choice |
|---|---|
| Should `cluster init` spread nodes by default? | No. A hosts file with a line for each node states where each one runs. It warns instead, and `--place-by-site` assigns the hosts. |
| Should marker peers be chosen by site? | No. A change of holders needs a new rules version, and two of four peers beside their orderer already release its votes. `doctor` reports other layouts. |
| History peers | The second one may now be the member's first peer, if only that is in another site. Otherwise one peer in one site and three in another kept both histories in one. |

## Two losses in a row

`SiteLossTest` cuts the next site as soon as the previous one is ready, and one deposit then took 5.9 s. The SDK probed a failed peer only along with
new requests, and all four callers were waiting at the silent one. A call that finds no peer to hedge to now probes the failed ones.
In `PeerFaultTest` that takes the operation from 10.1 s to under 1.2 s.
