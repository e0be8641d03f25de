# The backlog after an outage

## Problem

On the reference setup at 12,000 tx/s, with the SDK of 588672d8, a site's loss and a paused orderer refused nothing. A power loss on all nodes refused 317,000 operations, and left 20,000 unresolved.
Service was normal 45 s after the start, against a target of 20. The cold network committed about 10,000 tx/s, and met 288,000 waiting operations.

| Cause | Evidence |
|---|---|
| The stall raised the base delay by its 20 s, so neither the limit nor the backlog's admission acted | Arrivals after the return had a p99 of 10 to 28 s |
| Retries bypassed admission, and an operation that had left the backlog never returned to it | 2.4 million retries |
| Clients took slow lanes for censors | The orderers ordered 765,000 transactions for about 300,000 distinct ones |

## Design

The client is the only place where new operations can overtake old ones, so the queue must stand there. [Backlog](../docs/reference/sdk-internals.md#backlog) has the rules.

`CpuBoundNetwork` got a power loss of 23 s, the peers' transition, and an orderer's queue. Its peers start at 5% of their speed, and have 15% after 5 s and 30% after 20 s. That gave 264,000 refusals,
and the real run's pattern. *Faster* doubles those speeds. The figures are simulated, with 14 clients and one seed. Each row adds to the one above. Times count from `ready`.

| Change | Refused, thousands | No refusal from | Faster: refused | Faster: p99 of the arrivals at 8 s |
|---|---|---|---|---|
| None | 264 | 18 s | 70 | 7.3 s |
| [One rule](delay-is-not-overload.md#one-rule), and an orderer's share | 259 | 20 s | 71 | 7.1 s |
| Retries pass admission; the excess of a transition joins the backlog, which waits for short queues at the own and the awaited peers | 188 | **24 s** | 56 | **8.3 s** |
| It also slows down for other members' queues | 172 | After 22 s | 59 | 1.7 s |
| Its rate rises gradually | 180 | 12 s | 70 | 0.6 s |
| Reports count only above their recent minimum | 176 | 12 s | 70 | 0.5 s |
| For comparison: no arrivals in the outage, with the third row's code | 0.2 | 4 s | | |

- **The third row was the wrong guess.** Members with fast peers drained their backlogs at full speed. Every peer validates those, so the slowest members' new operations were refused. Only other members' reports show that.
- Fewer refusals are not to be had by pacing: what the cold network cannot commit within 30 s times out. Nearly all of them are now arrivals of the outage itself, and hardly any is cancelled or unresolved.
- The first gate compared reports with a fixed 150 ms. A peer that always reports 200 ms then starved the backlog, as a test showed.
- A pause of 6 s at 50,000 tx/s refused 55,000 operations before, and none now. The price is that those which wait go last: the p99 of the next 6 s is 7 to 11 s instead of 1 to 4.

### Copies

While the own peers or f+1 orderers report a queue, a bundle stays with an orderer that commits earlier ones. In `OrdererFaultTest`, with lanes of 2.8 to 4 s, 750 operations were ordered 1,705 times before, and under 850 now.
A censor in such a network is bypassed once a bundle at another orderer has committed, which takes about 3 s longer than before. Without reported queues nothing has changed, and one orderer's report does not count.

## On the reference setup

One run each. The second, at 358a3f5d, has the other changes of that day too, and lacks the last row above. Its peers were ready later, so its outage was longer.

| | Before | After |
|---|---|---|
| First commits, after the start | 9 s | 18 s |
| Timed out as `UNAVAILABLE` | 82,000 | 242,000 |
| Refused as `OVERLOADED` | 233,000 | 18,000 |
| Unresolved | 20,091 | 2 |
| Retries and resubmissions of the committed operations | 1.1 and 2.7 million | 0.13 and 1.1 million |
| A p99 of about 1 s, after the first commits | 35 s | 14 s |
| The same, after the start | 44 s | **32 s, and 42 s until no refusal; the target is 20** |

## What stands in the way

A p99 of 1 s needs cold nodes that carry the load. The real ones first committed 18 s after their start, and carried 12,000 tx/s 6 s later. No client can shorten either.
The client then needs another 8 s for the operations that it has deferred meanwhile, which wait behind new ones or are refused at 10 s.

## A test near its bound

`refusesNothingWhenThePeakHitsColdNodes` requires no refusal, and a p99 of 1 s. With seeds 1 to 12, none refuses anything, and the p99 is 939 to 1,146 ms; four exceed the bound. The test is deterministic with its seed, and is unchanged.
