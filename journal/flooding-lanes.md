# Limiting a flooding lane

## Problem

On the reference setup two orderers with `flood_lane` got 30,000 replays a second ordered, and p99 was
4.9 s ([failures at peak](failures-at-peak.md), finding 4). The lane throttle acts only on the peers'
lag, and never goes below twice the busiest correct lane.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Also cut the busiest lanes on the orderer's own lag | It acts only at saturation, where p99 is already high. A correct lane at 30,000 tx/s looks the same. The two orderers that lagged are not needed for a quorum. |
| Orderers sample bundles for replays and wrong signatures | A second stage 1 and duplicate index, evaded by whatever they do not check. |
| Peers report only the total waste | The limit must stay above the busiest correct lane, so two floods get twice that. |
| Peers report the waste of each payload | Chosen. The verdicts cover every kind of garbage, and without waste the report is empty. |

## Measurement

`tools/bench/scripts/run-faulty` on an otherwise idle 32-core machine, on loopback: 7 orderers on 7 cores,
7 peers on 18, and 12,000 tx/s. The leader and its successor were faulty for 21 s. One run for each cell,
before and after in turn, without an audit. "After" also has [fewer envelopes](orderer-envelopes.md).

| Faults | Build | Ordered tx/s | Refused | p99 of admitted, worst second | The same after 10 s |
|---|---|---|---|---|---|
| `flood_lane`, both | before | 111,124 | 2,460 | 1.9 s | 1.8 s |
| | after | 20,029 | 0 | 3.2 s (worse) | 166 ms |
| `flood_bytes`; `flood_garbage` | before | 78,273 | 0 | 3.1 s | 2.0 s |
| | after | 15,734 | 609 (worse) | 1.8 s | 257 ms |
| `forge_blocks`, `bad_bundles`; `withhold_blocks`, `flood_messages` | before | 18,054 | 0 | 2.4 s | 319 ms |
| | after | 16,796 | 5,606 (worse) | 7.1 s (worse) | 210 ms |

By itself, in `LaneFloodTest`, the limit cuts the ordered replays from 79,000 to about 6,800 a second.

The 7.1 s resemble the 6.4 s of that pair on the reference setup. A flooding orderer's lane is slow
but not stopped, and the SDK waited up to 5 s while earlier bundles were committing, which is right
only if the whole network is slow. It now resubmits once a much later bundle has committed through
another orderer. That change alone, in three alternating runs with this pair for 13 s:

| | Before | After |
|---|---|---|
| p99 of admitted in the worst second, s | 6.7; 2.0; 6.8 | 2.2; 2.4; 3.7 |
| Seconds with a p99 above 1 s | 7; 2; 7 | 2; 2; 2 |
| Refused | 4,032; 0; 9,189 | 0; 0; 0 |

## What was wrong at first

A client can fill a correct orderer's lane with waste, and must not make that lane useless to others.
`LaneFloodTest` found three such defects.

- With a limit of twice the useful cost, fair queueing gave the flood half, and the other clients stayed
  at 6,400 of 12,000 tx/s. The factor is 3.
- A client that declares 250 transactions in a few bytes put 256 batches in flight before the limit
  began. They drained at the limit, and no useful bundle committed in seconds 5 to 7. The uncertified
  part of the window is now small, and p99 in those seconds is 360 ms.
- The owner charged itself for batches that were in flight when the limit began, and stopped for 1.8 s.
  Two guesses before that trace, an earlier end of the limit and a faster rate estimate, did not fix it.

## Copies that are ordered first

A faulty leader can order copies before a correct lane's originals, which then count as that lane's
waste. `LaneFloodTest` models the resulting reports, not the reordering itself. The remedy: while more
than f lanes are limited, each counts at least an equal share of all lanes' useful cost. One seeded run
each, in simulated time, with the load spread evenly over five lanes:

| Offered | Without the share | With it |
|---|---|---|
| 20,000 tx/s of 300 bytes | 12,126 tx/s, p99 916 ms, 1,271 bundles refused in 3 s | 19,960 tx/s, p99 242 ms, none refused |
| 40,000 tx/s of 10 bytes (the test) | 18,490 tx/s, p99 1,053 ms | over 36,000 tx/s, p99 under 300 ms, none refused |

The first load exceeds the tests' heap, since the simulated disks keep every byte. The share has a cost:
two flooding orderers that get a third lane limited may each waste about as much as the network carries,
and then meet only the limit on lag.

## What remains

- A limited lane still adds up to 4,400 transactions or 2.3 MB a second to the ledger, and 2.3 times
  what its clients send. A lane that wastes less than it carries, or floods with transactions that
  get a final verdict, meets only the limit on lag.
- The cost does not count signatures, and a faulty orderer can still send 80 MiB/s that are never ordered.
- A faulty leader that orders copies first can still get up to f correct lanes limited to about
  2,500 tx/s each, so that their clients must move to other orderers.
- `flood_messages` also asks for old blocks, which each orderer serves at 32 MiB/s.
- The limit on lag starts at 4,000 tx/s for a lane. In simulated time, a step from idle to 12,000 on one
  lane had 78 of 1,200 bundles refused in the first 2 s, which the SDK would send elsewhere.

## One allocator

The two throttles became one formula: a headroom plus a multiple of the useful cost, capped by a max-min share
while the peers lag. The ramp from 4,000 tx/s is gone, so a step from idle to 19,000 tx/s on one lane defers nothing
in `LaneAllocatorLagTest`. The cost is that a flood runs at 60,000 units a second until the first reports.

Bundles now cost 8 units, for their signatures. That raised the floor of twice the third-busiest lane above the
peers' capacity in the test (a lag of 9 s), so the factor is 1.5. It also made large wasted bundles relatively cheaper:
a flooding client got 30,253 tx/s against the test's limit of 30,000, and the useful cost's factor went from 3 to 2.75.

For the quota on ledger bytes, attribution by the bundle's content was rejected, since anybody can name another
member there. Orderers exchange what they admit instead. A member's own faulty orderer escapes that quota.

## The byte quota across orderers

Ignoring the f highest reports gave a member that used three of seven orderers 3 times its quota. Believing all reports would let an
idle liar limit a member to each orderer's minimum share. A report now counts up to the rate of its sender's lane, and in
`LedgerQuotaTest` that member gets 1.0 times its quota. One that uses all seven still gets 1.4 times. A member's own faulty orderer
still bypasses the quota, since only peers can attribute a bundle to its organization.
