# Markers at other organizations' peers

## Problem

The [release check](release-check-0.2.md) reproduced two faults of [vote markers](unattended-restart.md). An orderer that was
restored together with its own peers vouched for itself and forked a `raft` chain, and neither the peers nor the audit
reported it. And with f orderers down, ordering stopped while another orderer had lost its peers.

## Options for the fork

| Option | Verdict |
|---|---|
| Write to other organizations' peers in the background | A copy from the last interval passes, and the model is violated. `bft` does this, since it counts such an orderer against f. |
| Require one answer more than a quorum | Safe, but 3 orderers could never resume without the third. |
| Read the absent orderers' markers | An absent leader with unreplicated entries looks like a restored follower, so the usual power loss would need an operator. Telling them apart needs a second marker for the commit index, and a fence at the peers. |
| Commit with a quorum plus one, or with a quorum that has foreign markers | Saves an estimated 10 to 20 ms when the holders are distant, but needs a second acknowledgement and a commit rule beside Ratis's. Not built. |
| Every `raft` vote waits for peers of other organizations | Chosen. |

The first version chose those peers by organization ID, because I had overlooked that the configuration names each node's site.
Holders in the orderer's site add no wide-area delay, and the loss of a site then takes few holders of the surviving orderers.
The price is a smaller group: with two other organizations in the site, a start tolerates one absent holder instead of f.
A review by another model then found three of eight `bft` holders in one other site, whose outage prevented every unattended
start of that orderer. The remaining holders now alternate between the sites. With few sites, one can still hold too many.

A marker's round trip used to be negligible, and would have been paid up to four times per decision. Now four calls to a
holder can be in flight, and appends and decisions wait only for the marker of the committed log.

## The stall

An orderer without its own peers needs some outside record before it votes, and the remaining orderers are too few.
The foreign peers are that record. Under `bft` f of them may lie and f may be absent at a start, so a write needs 2f + 1.
The stall therefore remains if fewer than 2f + 1 of them run, as when 2 of only 7 organizations are down with all their nodes.

Every unattended start now needs foreign peers too. A `raft` network of three organizations, one of which has lost all its nodes,
needs an operator for it: the other two cannot tell that case from the fork.

## Checks

| `restart-markers.pml`, one own peer | Result | States |
|---|---|---|
| `raft`, restored own peer, 2 foreign peers written in the background | violated | 207,251 |
| The same, and every vote waits for one | holds | 1,641,147 |
| 3 foreign peers, and every vote waits for two | holds | 27,712,209 |
| `bft` with a lying orderer, and a liar among 4 foreign peers; writes and reads need 3 | holds | 22,380,813 |
| A liar among 3; writes and reads need 2 | violated | 301,868 |

Runs with five holders did not finish in 150 s. `OrdererFaultTest` repeats the reproduction with real processes, and fails
when the foreign peers are removed. 10,000 seeds of the simulator pass.
