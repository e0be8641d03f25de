# Where the ordering path waits

## Problem

On the reference setup, ordering, delivery and commit take a mean of 200 ms, and an operation's p99 is 346 ms against a
goal of 250. Of the modelled savings, [early batches](batch-availability.md) are built under `bft`, which makes
acknowledgements straight to the leader pointless there. `raft` had neither. `COMMIT` votes do not sign the header.

## Each wait by itself

In simulated time, with `WideAreaCluster` and temporary patches: 7 `bft` orderers at four sites, 12,000 tx/s in equal lanes,
3 ms for each fsync and marker, and no CPU time. Latency runs from admission to the final block at the same orderer. Jitter is
exponential with a mean of 4 ms per message. A cell is the mean / p99 in ms, averaged over four placements of the orderers, for 6 s each.

| Change | No jitter | Jitter | Envelopes a second per orderer, with jitter | Verdict |
|---|---|---|---|---|
| None | 115 / 143 | 131 / 167 | 861 | |
| No early batches | 154 / 195 | 178 / 228 | 1,069 | They stay. |
| Votes do not wait for markers | 112 / 141 | 128 / 167 | 885 | Unsafe, and gains 3 ms. |
| Votes do not wait for batches | 115 / 143 | 131 / 167 | 862 | No gain: a batch arrives before its proposal. |
| The leader proposes before the batch's fsync | 115 / 143 | | | No gain: it waits for the block timeout anyway. |
| No fsync before a proposal or `PREPARE` | 109 / 141 | 125 / 163 | 871 | Unsafe: after a power loss, a lock could name an entry that nobody has. |
| No wait for header signatures | 104 / 135 | 118 / 154 | 861 | The bound for `COMMIT` votes that sign the header. |
| Block timeout of 15 ms instead of 25 | 105 / 133 | 125 / 161 | 1,197 | A setting. It also shortens the expiry window, and adds fsyncs at every peer. |
| Batching window of 10 ms instead of 20 | 108 / 139 | 125 / 160 | 1,006 | 17% more envelopes for 2% of an operation's latency. |
| Batches timed to reach the leader 3 ms before its proposal, from perfect knowledge | 109 / 138 | 127 / 172 | 870 | A batch that is late waits a whole timeout. |
| The same with a margin of 8 ms | | 128 / 167 | 835 | |

A leader at the most distant site costs 17 ms more than one at the most central site.

## Decision

Nothing was changed under `bft`. I expected the timed batches to gain 20 ms of p99; with jitter they gain none. No other change gains
more than 13 ms, so the goal is out of reach of the ordering path alone. Header signatures are the only wait whose removal costs
no messages. A `COMMIT` vote is no decision, so a block would need a quorum of them from one view instead of f + 1 signatures.
That changes the finality rule in the peer, the proofs and the audit, and raises their signature checks from 3 to 5 per block.

## Acknowledgements straight to a `raft` leader

On the reference setup, the stage from admission to commit took 190 ms under `raft` and 165 under `bft`. The leader now gets a copy
of each acknowledgement, at an estimated 1,500 more messages a second. In three alternating pairs of the
[rehearsal](leader-replacement.md) on a busy shared machine, that stage had these means, in ms:

| | Before | After |
|---|---|---|
| Best of the last 8 seconds | 121; 98; 102 | 103; 89; 80 |
| Whole run | 298; 107; 138 | 148; 533; 86 |

The runs with 298 and 533 each had a disturbance of several seconds, the second with three elections, whose cause was not found.
