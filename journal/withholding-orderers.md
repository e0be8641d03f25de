# Orderers that withhold data from a minority

## Problem

In the [release check](release-check.md), a leader that withheld from two of five correct orderers kept p99
at 1.1 to 2.8 s. The simulator checked only that such victims make progress, and `LaneFloodTest` measured at
one orderer.

`PairSimulation` now runs `FaultyOrderer`'s decorators at 12,000 tx/s on links of 20 to 60 ms round trip, without
CPU time. Its figure is the worst p99 from any correct lane to any correct orderer. It reproduced the miss.

## Cause

The suspect was the slow fetch of batches, and that guess was mostly wrong: fixing it alone gains almost nothing.
Victims learned *decisions* late. They fetched entries one request at a time, from sources in
rotation, with a timeout of 200 ms for each liar and for the other victim. If the liars withhold their votes too, a
victim sees three `COMMIT` votes, and heard of a decision only through a heartbeat, 200 to 400 ms later.

## Changes

| Change | Alternatives, not built |
|---|---|
| **Subscription.** A victim asks all others to send it their decisions. | Replacing the leader on f complaints lets the liars change views at will. One source needs a selection and timeouts again. Sending always multiplies consensus bytes in every healthy network. |
| **Ranked fetch.** A batch is requested from the signer that answers fastest. Before, one late answer excluded a signer for 10 s, and then requests went to any orderer, even the requester. | Asking f+1 signers always triples the bytes. Fetching at the certificate or proposal saves a round trip, but the liars can withhold those too. |

Seconds 4 to 16 of the faults, worst of 7 seeds, which also rotate the sites (`PairSimulation 7 0 4 12`). Each cell is
the p99 in ms, and in brackets the largest difference between two correct orderers. *Refused* means over 1% of a
victim's bundles were refused or not final.

| Faults | Before | Ranked fetch alone | Subscription alone | Both |
|---|---|---|---|---|
| None | 202 (20) | | | 202 (20) |
| The pair of the release check | 839 (660) | 766 (571) | 315 (130) | 249 (60) |
| Both `withhold_batches` | refused (1,788) | refused (1,738) | 368 (172) | 252 (50) |
| The same with `withhold_votes` | 829 (606) | 757 (549) | 371 (173) | 255 (50) |
| The same with `withhold_commits` | refused (1,781) | refused (1,708) | 450 (254) | 262 (45) |
| Both `delay_messages` | 763 (569) | 777 (581) | 358 (165) | 255 (60) |

When every orderer also pauses for up to 150 ms about once a second, the five faulty rows go from 934-1,699 ms to
491-536 ms, against 380 ms without faults.

## All pairs

Of 196 pairs, with 2 seeds each, none has a difference above 60 ms, and 175 have a p99 of at most 320 ms.
In 18, a leader with `delay_proposals` stays, at 445 to 479 ms. Floods, bad bundles and delivery to peers are not simulated.

The other three showed a second defect: false rejoins rotate the views back to an accomplice about every 30 s, and
it stalls again. Skipping suspected leaders had been [rejected](faulty-orderers.md), because the replicas' lists together can name
every orderer. A budget on skips removes that objection.

| With `force_view_changes` | Seconds 4 to 16, before and after | Seconds 40 to 100, before | After |
|---|---|---|---|
| `stall` | 1,017 | 721 | 278 |
| `censor_lane` | 1,193 | 815 | 247 |
| `slow_leader` | 1,080 | 844 | 255 |
| Both force and censor | refused | 1,221 | 275 |

Each liar still costs one full timeout, at a time that it chooses, and another every 10 minutes. Two censoring leaders in a row
make their victims refuse bundles once.

## Separate processes

`tools/bench/scripts/run-faulty`, 7 orderers and 4 peers on one machine with no link delay, 1,000 tx/s, data in memory, C1 compiler only.
Other work kept the load average near 50 on 32 cores. Each pair ran for 14 s; the cells are the median and worst second's p99
in ms. All audits passed.

| Build, in the order run | The pair of the release check | Both withhold batches and votes | Blocks fetched a second, mean of 7 | Refused |
|---|---|---|---|---|
| After | 203; 1,251 | 197; 1,505 | 0 | 179 |
| Before | 1,141; 2,224 | 1,552; 1,952 | 1.5, 1.6 | 790 |
| After | 110; 1,193 | 104; 140 | 0 | 0 |
| Before | 504; 1,134 | 540; 1,151 | 2.9, 2.0 | 0 |

- The first pair's first two seconds take 1.1 to 1.3 s in every run, probably for the resubmission of censored bundles.
- The first run had five slow seconds in the second pair. No block was fetched then, and the cause is unknown.
- Six earlier runs at load averages of 70 to 130 had p99s of seconds with and without faults, in both builds, and show nothing.
- The reference setup was not run again for this entry.

## Rolling restarts

The [guess](routing-under-load.md) for the refusals under `raft` was the election at each rejoin. On separate processes (7 orderers,
600 tx/s, one run of each build, load average 60 to 90), rejoins kept p99 under 0.3 s, but every *stop* raised it to
1.6 to 1.8 s. A leader's successor is the next ID, so a restart in that order can stop the leader each time.

An orderer now resigns and drains its lane before it stops. Five stops then had a worst second of 0.20 to 0.28 s, and a sixth 0.68 s.
The two parts were not measured separately. `bft` resigns too, which is tested but not measured.
