# SDK: one limit per organization, and one node score

## Problem

Load control and node selection had grown by one special case per failed run. One client-wide limit let
a member's false `OVERLOADED` refuse unrelated operations. A client never left a peer with a wrong clock,
and alternated between two refusing witnesses.

| Routing, admission, retry and resubmission | 1733ee2 | Now |
|---|---|---|
| Lines of code | 1,539 | about 1,260 |
| Named constants | 80 | 52 |

**Up to the section "On real machines", figures are simulated time**, from the `client` tests with one seed. They compare policies.

## Libraries

Both were judged from their source; neither was run.

| Library | Why it is not used |
|---|---|
| Netflix concurrency-limits, `Gradient2Limit` | It compares the latency with its own long-term mean, so it has no absolute target: sustained overload becomes the baseline, and a harmless rise from 300 to 900 ms cuts the limit. It grows by a fixed amount per update, and not at all below half use, so it leaves no room for a leader change. |
| Failsafe | Its open circuit breaker reads `System.nanoTime`, so it cannot run in simulated time, and it tests a node with live requests. The breaker here has 30 lines. |

## The limit

`SharedOverloadTest` offers 150,000 tx/s from 14 organizations to one queue of 100,000 for 30 s, with a
skew of 0.5. The smallest organization offers 6,512 tx/s, 91% of an equal share. Each row adds to the one above.

| Design | Slowest commit in ms: 14 clients; 1,008 | The smallest commits: 14 clients; 1,008 |
|---|---|---|
| Completion rate x horizon | 2,452; 2,683, both still rising | 6,176; 5,729 |
| Throughput as (in flight at the start) / delay, with a gradient that also goes below 1 | 2,307; 2,080 | 6,234; 6,439 |
| The limit rises slowly under congestion | 2,276; 1,978 | 6,431; 6,486 |
| The burst allowance ends at half the target; a flatter target by share | 2,069; 1,945 | 6,467; 6,507 |
| No gradient below 1; a minimum limit; no decrease while the delay falls | 1,902; 2,030 | all; 6,503 |
| Waiters expire after 100 ms while some are refused (chosen) | 1,965; 2,026 | all; all |

- The completion rate was the obvious estimator, and wrong. A client's completions arrive in clusters, the rate
  is highest at the end of one, and so the limit grew in every round trip.
- A gradient below 1 overshoots. It also refused 39% of 10 tx/s on a network that always takes 1.4 s.
- The last row matters after a cold start: bursts of admitted waiters recurred in each round trip, and 4.5%
  of the commits took over 2 s after 25 s. Now none do.
- The servers' fair queues cannot provide fairness when validation is the bottleneck, because all organizations
  wait for the same blocks. So the own peer's report of the organization's share stays, as the only input besides delay.

**A miss:** a cold validator at half speed gets three times its capacity before any delay shows. In the first
5 s, 1.0% of the commits took over 2 s (1.6% with 1,008 clients), and the slowest 2.3 s. The test allowed 2% there, until the limit's
half-life [fell to 1 s](loosened-checks.md).

## Node selection

| Wrong guess | Result | Now |
|---|---|---|
| A peak EWMA and the age of the oldest request suffice | When the load exceeded one cold peer, each peer in turn got all of it until its score caught up: p99 2,806 ms | Weighted by open requests: 1,549 ms. With connections opened at once from twice the normal latency: under 1,000 ms |
| The age of an open bundle measures its orderer | A lagging own peer made the client leave a healthy orderer | Only commits count |
| A bundle is queued if its own orderer is committing | While other blocks continued, a stall of 2.1 s caused 16,412 needless copies | Commits through any orderer count: 5,407 |

With a stall of 2.1 s at 3,600 tx/s, nothing is refused and the slowest operation takes 2,398 ms. At 30,000 tx/s
with commits of 300 to 900 ms, nothing is refused, and one peer per organization gets nearly all proposals.

## On real machines

One run of the reference setup offered 100,000 tx/s to a capacity of about 75,000. Goodput held, but admitted p99 was
5 s and refusal p99 3.2 s. The model had one queue for all organizations, and so missed the first cause.

| Finding | Change, not measured by itself |
|---|---|
| All peers of one organization lagged by over 2 s. Operations that needed it waited as for an outage, for up to 18 s. | They are refused as `OVERLOADED`. |
| The largest client spent a mean of 839 ms before admission, on a host that was 86% busy. Its event loop took 256 calls per turn. | It takes all of them, and callers resolve names on their own threads. |
| 13% of the operations were watched at a second peer. | That hedge also waits for four deviations of the commit latency. |

In later runs, cold generators had refusals during ramps, at delays of 0.5 to 0.7 s. The likely cause is that the
burst allowance ended at half the target. Up to the target, an organization's clients now share one allowance.

## Peers that run out of CPU

At 112,500 tx/s the reference setup committed 75,087, with an admitted p99 of 3.8 s and a refusal p99 of 1.5 s. Its metrics
showed no common queue. Two warehouses and a trader had four saturated peers each, while most organizations had CPU left.

### The model

`CpuBoundOverloadTest` runs the real SDK against 56 simulated peers. Validation (13 µs a transaction) and four workers (24 µs
a proposal) share 1.5 effective cores, whose speeds differ by up to 1.5 and vary each second. The peers' queues are a copy of the
real logic, not the real classes. Orderers have no throttle, and clients cost no CPU. The costs come from the
metrics of run 5, and were not tuned afterwards.

| | Real machines | Model, seed 1 |
|---|---|---|
| 75,000 tx/s: p50; mean execution, endorsement and commit in ms | 481; 44, 78, 324 | 458; 39, 70, 318 |
| 112,500 offered: tx/s; admitted p99 | 75,087; 3.8 s | 74,353; 2.9 to 6.0 s by period |
| Refusals by peers; refusal p99 | 58%; 1.5 s | 90%; 4.6 s (seeds 2 and 3: 16 and 40%; 1.2 and 2.7 s) |

Below, one simulated operation stands for five or ten, which gave about the same results. A seed also draws the processors.

### Designs

Simulated: 15 s at 112,000 tx/s after 75,000, with seeds 1, 2 and 3. Each design is by itself on top of 53990d72.

| Design | Thousand tx/s | Admitted p99 of the worst 5 s | Refusal p99 | Worst small organization, % |
|---|---|---|---|---|
| None | 77, 89, 87 | 7.6, 2.8, 3.8 | 6.7, 1.1, 3.2 | 94.5, 99.4, 95.4 |
| A. A tighter limit: target 600 ms, gradient 2 | 77, 90, 86 | 4.5, 2.2, 3.2 | 8.6, 0.9, 1.3 | 94.5, 99.6, 95.9 |
| B. After a refusal, a peer drops requests older than 150 ms | 77, 88, 87 | 2.2, 2.5, 2.2 | 2.3, 1.3, 1.5 | 94.3, 99.5, 97.9 |
| C. Adaptive throttling at the client | 77, 89, 87 | 2.7, 2.8, 2.3 | 1.4, 1.1, 1.3 | 97.9, 99.2, 97.3 |
| D. A deadline of 650 ms at an overloaded organization | 74, 88, 85 | 1.4, 2.6, 1.9 | 1.6, 1.3, 1.2 | 91.8, 99.5, 96.1 |
| E. A cubic validation priority, with an allowance for small organizations | 74, 87, 84 | 3.7, 4.1, 4.3 | 5.3, 3.6, 3.5 | 100, 99.8, 100 |
| F. Routing by backlog age, with spillover divided by share | 77, 88, 87 | 6.0, 2.7, 3.7 | 5.8, 1.1, 3.6 | 93.7, 99.5, 95.8 |
| G. Clients shed by the backlog age that peers report, with D | 77, 89, 87 | 1.1, 1.8, 1.3 | 0.9, 0.7, 0.5 | 100, 96.9, 97.5 |
| Chosen: C to F, and B's drop at 250 ms during a pause and 50 ms for the own organization | 76, 89, 87 | 1.0, 1.5, 1.3 | 0.8, 0.9, 0.9 | 100, 99.8, 100 |

- **The first guess, that the limit admitted too much, was mostly wrong** (A). The queues stood at other organizations' endorsers,
  where an operation waited at one peer after another.
- Backlog age is the earliest signal, and G the simplest design. But a backlog is not overload: G refused 0.85% around a leader change
  at 30,000 tx/s, and 0.53% around a merge at 75,000. So backlog age only slows endorsement, and the queue that results decides.
- Only E gives fairness. At a slow warehouse, a bank's demand is near the fair share of the little that is left.
- C gains no goodput here, but takes the peers' share of the refusals from up to 93% to 14%.
- F gains nothing in overload, but makes E affordable near saturation. With peers that drop to 55% of their speed for a second
  now and then, it took refusals from 1.4, 0.7 and 2.4% to 0.2, 0.4 and 1.6%.

| Variant that failed | Result |
|---|---|
| A linear priority that starts at 150 ms | 0.5 to 2.2% refused around a merge |
| Each worker sleeps, less after a small organization's request | Those committed 94% on cold peers, probably because all four workers slept |
| One refusing peer marks its organization as overloaded, and failover needs the hedge budget | 0.2, 0.4 and 1.6% refused near saturation, against 0.04, 0.4 and 1.5% |
| No hedges to an overloaded organization | No consistent change |
| The deadline is checked every 250 ms | Refusal p99 1,055 ms on the test's new seed; now every 125 ms |

### Results of the chosen design

Simulated, on four seeds that no tuning had used. Cold peers start at half speed, get the load at once, and are warm after 10 s.

| Instances, offered tx/s | Thousand tx/s | Admitted p99 of the worst 5 s | Refusal p99 | Worst small organization, % |
|---|---|---|---|---|
| 14, 112,000 | 85 to 89 (before: 84 to 91) | 1.3 to 1.6 (2.5 to 3.5) | 0.9 (1.5) | 100 (59) |
| The same, cold | 68 to 71 (68 to 73) | 1.8 to **2.2** (3.8 to 5.1) | **1.02** (1.4) | **93.9** (52) |
| 1,008, 90,000 | 74 to 76 (76 to 80) | 1.2 to 1.4 (2.7 to 3.2) | 0.9 (2.1) | 100 (88) |
| The same, cold | 61 to 63 (61 to 64) | 1.4 to 1.6 (4.0 to 4.6) | 0.97 (3.1) | **95.9** (69) |

With 14 instances, each bold miss is one seed of four. With 1,008 on cold peers, all four miss 99%. Nothing was refused around a merge at
75,000 tx/s, a leader change at 30,000, or a step from 100 to 12,000.

One run on the reference setup (10bbf27c, with other changes, and before the three corrections below) committed 89,893 of 112,500 tx/s.
Its worst 5 s had an admitted p99 of 1,363 ms, refusals took 812 ms, 9% of them came from a peer, and small organizations committed everything.

### What real processes found

| Finding | Cause | Correction |
|---|---|---|
| Goodput of four organizations fell by up to a quarter | There, endorsement is half of the CPU. Operations waited at their own peer until the deadline was near, and were refused after all endorsers had worked. | The own organization yields, and its queue stays under 50 ms. Simulated, at a capacity of 27,000 tx/s with 36,000 and 70,000 offered: from 22,800 and 16,900 to 25,500 and 22,800. The short queue alone: 24,800 and 20,900. Yielding alone: 24,000 and 20,600. |
| Refusals went on for 4 s after an overload | The client's own refusals prolonged throttling. | It ends 1 s after a peer's last refusal. Simulated goodput of 14 instances on cold peers: 1 and 8% more. |
| A slow `raft` leader caused 2,365 refusals at 12,000 tx/s | Its few late commits lowered the limit, as a test reproduced. | A completion rate under 40% of the normal one counts as a stall. Bounding the decrease per completion instead failed four overload tests. |

`tools/bench/scripts/run-overload` compared dccf64a0 with the design and these corrections, in three alternating runs on an otherwise
idle 32-core VM. Eight peers without a warm-up shared eight cores. All audits passed.

| Instances, offered tx/s | | Thousand tx/s | Admitted p99, s | Refusal p99, s |
|---|---|---|---|---|
| 4, 52,000 | Before | 12.7, 16.6, 29.4 | 6.3, 5.3, 3.2 | 2.7, 2.4, 2.0 |
| | After | 14.9, 26.8, 21.4 | 1.4, 1.3, 1.1 | **1.19**, 0.97, 0.82 |
| 200, 32,000 | Before | 3.6, 4.2, 5.1 | 5.4, 5.7, 5.6 | 2.1, 3.4, 3.0 |
| | After | 5.8, 7.2, 7.6 | 1.2, 1.0, 1.3 | 0.53, 0.59, 0.94 |

With four instances, goodput varies too much to compare. In an earlier series without the corrections it was 13.0, 11.4 and 16.1
against 12.7, 15.3 and 22.0.

### Orderers that run out of CPU

**At f31406e0 the reference setup missed again.** The worst 5 s had an admitted p99 of 2,882 ms under `bft` and 1,957 ms under `raft`,
and refusals took 1,095 and 1,132 ms. Under `bft` the leader was saturated, so little but the in-flight limit acted. The model's single
ordering queue had hidden that the slowest transactions then take over twice the mean.

| Finding | Change, not yet measured on real processes | Simulated |
|---|---|---|
| The limit held the mean delay at its target of 1 s | While it refuses, the target is up to 40% lower | With ordering as the bottleneck, from 1.6 s to 1.1 to 1.3 s after the first 5 s. The first 5 s stay at 1.6 s. A faster decrease of the limit lost most of the gain. |
| 20,600 slow operations waited longest for an orderer to accept them | Unanswered submissions count in its score | Not modelled |
| Under `raft`, only the largest generator refused late, and it was short of CPU | A deadline of 550 ms, and no reroute within an overloaded own organization | Refusal p99 from 1,013 to 867 ms on one seed |

The `raft` run also refused 19,000 operations within 4 s at 75,000 tx/s. Those had waited at one bank, whose peers were saturated, or at
one shipper. That is probably the trade-off in the first item below.

## What remains

- Near saturation, the client now refuses some operations that would have taken over a second. Simulated at 80,000 tx/s with slow
  seconds at single peers: 0, 0, 0.9 and 1.8%, against at most 0.2% before. Four cold peers without a warm-up, on a busy machine, refused
  1,817 and 2,517 of 18,000 operations after a step, against about 1,260.
- If ordering is the bottleneck, 1,008 instances have a simulated admitted p99 of 2.2 s, as before. 14 have 1.6 s.
- No organization can slow the others, so one whose peers cannot validate the network's rate loses nearly all operations that need it.

- The probe of an orderer is a real bundle. A censor thus delays one bundle by 1 s, at intervals that double up to 32 s.
- An organization that suddenly becomes very slow still gets the burst allowance. At 200 proposals a second, the
  last of those took 28 s; real peers refuse such a queue.
- An operation is executed at its own peer before another organization's limit can refuse it.
- An organization whose own peers lag by over 1.7 s throttles itself, whatever its share: one committed 978 of 8,075 tx/s.
- Queries share a peer's stream with endorsements and verdicts, so large answers can delay those.
