# Routing around busy endorsers, and the operating point under overload

## Problem

The reference setup [stopped at 20,000 tx/s](tuning-the-reference-setup.md) while its median peer had
a quarter of its CPU left. Under overload, admitted operations took 5.4 s, and a bank that offered
1,340 tx/s committed 49%. A few saturated endorsers set both figures.

Reading the routing explained which ones. A request with any delta went to its organization's first
peer, so that exact reads could get a turn. Nearly every request to a bank holds a settlement, so its
other peers idled, although the default workload has no exact read. And a client left a slow peer only
by suspending it, which moved all of its load to the next one.

## Changes

Each trial took a cluster of 150 cores, so **the changes of a step were not measured one by one**.

| Step | Changes |
|---|---|
| 1 | Deltas are pinned only while the first peer reports exact readers. Each client measures a peer's delay, avoids one above 100 ms, and hedges to a peer without a queue. While it sheds load, it refuses what is not endorsed after 800 ms. Latency targets of 0.8 to 1.5 s, from 1 to 1.6 s. |
| 2 | A cheaper load generator on 39 cores instead of 23; the work on [peers](peer-cpu.md) and [orderers](orderer-envelopes.md). |
| 3 | A target of 0.7 s, and up to 2.5 s below an equal share. `OVERLOADED` marks a peer as busy and no longer suspends it. Endorsement pauses longer the further validation is behind. Peers refuse at 500 ms of predicted wait, from 700. An endorser's refusal starts the 800 ms deadline too. |
| 4 | An operation resumes at once after an outage of under 1.5 s. |

| Step, plugin | p99 at 30,000 | At 75,000: commits/s | Admitted p99 | Refusal p99 | Worst light organization |
|---|---|---|---|---|---|
| Before, `bft` | 2.5 to 4.3 s, with refusals | 33,623 | 5.4 s | 1.8 s | 49% |
| 1, `bft` | 618 ms | 39,478 | 6.5 s | 6.3 s | 100% |
| 2, `raft` | 458 ms | 50,060 | 2.8 s | 1,082 ms | 89% |
| 3, `raft` | 571 ms | 46,508 | 2.9 s | 825 ms | 98% |
| 4, `bft` | 510 ms | 49,100 | 2.7 s | 823 ms | 97% |

- Step 1's overload figures measure the generators, which dispatched up to 5.8 s late. A change that
  shortened their start had made a draw derive hundreds of receipts, and its growing arrays caused
  6.5 s of collector pauses in 80 s. Flat arrays and fewer wake-ups, with more cores, gave 30 ms.
- In step 2 the best peers of most organizations were up to 730 ms behind. The warehouse with three slow
  machines could not serve its own clients within their 1.5 s, so they throttled themselves.
- Step 3 brought that lag to 170 ms, but five seconds had a p99 of 8 to 11 s. The guess is that
  operations which met a `BEHIND` entered the outage backlog, where new operations always go first.
  After step 4 the worst second had 4.8 s. The plugin changed too, so the guess is not confirmed.
- Step 2 began with warm JVMs, and step 3 with cold ones.

## What remains

- The margin to 3 s is under 11%, in single runs.
- The target latency rises with an organization's distance from the largest share, so the mean stays near
  1 s and the slowest peers stay saturated. Shares among the heavy organizations are uneven: in step 4, the one
  that offered most committed 2,935 tx/s, and another 7,665.
- A member that answers `OVERLOADED` falsely starts the 800 ms deadline at its callers. That refuses
  operations which were waiting for a third organization.
- The client's signature is 82% of a warm endorsement. Checking it only at the creator's peer was
  rejected: one compromised peer could then act as any identity of its organization.

## The two misses

**60,000 tx/s on 4 cores** ran once, 65 s after a cold start. The median endorser used 206% of 400, and
orderers 162%. Six organizations had a p99 of 460 to 620 ms, so ordering kept up. Two organizations had all
the refusals, and one of them 84%. Its relay was the busiest machine, with 46% of a core stolen, and relays
sent up to 85 MB/s. Delivery is the suspect; that is not verified.

**1,008 SDK instances** ran once after the [changes for many clients](scaling.md), which raised goodput
from 8,040 to 12,034 tx/s. Four of 40 seconds had a p99 of 1.2 to 1.7 s, within 5 s of each other, and the
others 0.6 to 0.9 s. The median first peer used 127% of 200 with 1,030 connections. The cause of the spike is
unknown. The advised window of 276 ms leaves little room for one.

## Runs

| Network | Commit | Load | Audit with histories and 56 peers |
|---|---|---|---|
| `bft` | 80a96de | Step 1 | passed, 5,970,401 transactions |
| `raft` | 0c7917b | Hot keys with two configuration changes; step 2; twenty minutes with a ramp of 25 s; rolling restart ([p99](plots/twenty-minutes-raft-p99.svg)) | passed, 24,444,221 |
| `raft` | 0ffa516 | Step 3 | passed, 6,030,874 |
| `bft` | 0ffa516; generators of step 4 at 73c9c7e | 1,008 instances; step 4; lying orderers; catch-up | passed, 12,672,286 |
| `bft`, 4 cores | 73c9c7e | 60,000 tx/s | passed, 4,682,208 |

In step 4 the orderers ran as `FaultyOrderer`, with no fault before second 300. After the rolling restart the
nodes were stopped about 35 s before the generators, which is the gap at the end of that plot. The restart
itself refused 4,683 operations in six separate seconds, probably one election per rejoining orderer.
Figures marked † in the manual are from [twenty minutes at peak](twenty-minutes-at-peak.md),
[failures at peak](failures-at-peak.md) and [hot keys](hot-keys.md).

In the `bft` run of twenty minutes, a transaction waited a mean of 11 ms for the orderer's batching window, 56 ms
for a quorum to store its batch, 96 ms for the decision and 10 ms for header signatures.
