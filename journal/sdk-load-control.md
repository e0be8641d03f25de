# SDK: one limit per organization, and one node score

## Problem

Load control and node selection had grown by one special case per failed run. One client-wide limit let
a member's false `OVERLOADED` refuse unrelated operations. A client never left a peer with a wrong clock,
and alternated between two refusing witnesses.

| Routing, admission, retry and resubmission | 1733ee2 | Now |
|---|---|---|
| Lines of code | 1,539 | about 1,260 |
| Named constants | 80 | 52 |

**Up to the section on real machines, figures are simulated time**, from the `client` tests with one seed. They compare policies.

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
5 s, 1.0% of the commits took over 2 s (1.6% with 1,008 clients), and the slowest 2.3 s. The test allows 2% there.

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

## What remains

- The probe of an orderer is a real bundle. A censor thus delays one bundle by 1 s, at intervals that double up to 32 s.
- An organization that suddenly becomes very slow still gets the burst allowance. At 200 proposals a second, the
  last of those took 28 s; real peers refuse such a queue.
- An operation is executed at its own peer before another organization's limit can refuse it.
- An organization whose own peers lag by over 1.7 s throttles itself, whatever its share: one committed 978 of 8,075 tx/s.
- Queries share a peer's stream with endorsements and verdicts, so large answers can delay those.
