# Tail latency of small clients behind one slow peer

## Problem

1,008 SDK instances [missed a p99 of 1 s](routing-under-load.md#the-two-misses) through one spike of 5 s. On
[247 machines](scaling.md#247-machines), p99 was 2.3 s, and 3.8% were refused although the network was not
saturated. Neither report said what the operations had waited for, so the SDK now has
[traces](../docs/reference/sdk.md#traces). The causes below come from reading the code and from a model. **That they
caused those two results is not shown.**

## Model

The real SDK runs in simulated time against `TimedNetwork` of the `client` tests: four peers per
organization, round trips of 2 to 60 ms, 150 ms of ordering, handshakes, root windows and height gates. A
throwaway driver gave each peer a fault every 40 s on average: a stall of 0.2 to 1.5 s, or for 2 to 8 s either
a lag or a queue of 0.1 to 0.9 s. Figures pool three seeds. Keys never conflict, and peers have no CPU limit.

| Case | Organizations | Clients x tx/s | Advised window |
|---|---|---|---|
| Small | 14 | 8 x 12 | 276 ms |
| Medium | 60 | 1 x 100 | 100 ms |
| Large | 60 | 1 x 600 | 100 ms |

Each row adds one change to the row above.

| p99 in ms (share over 1 s) | Small | Medium |
|---|---|---|
| Before | 1,142 (2.6%) | 1,155 (2.3%) |
| A second peer watches a late bundle | 825 (0.18%) | 783 (0.13%) |
| Executions leave a busy first peer, unless they need its claims | 768 (0.05%) | 695 (0.02%) |
| A first retry skips the advised window | 762 | not run |
| Connections open in the background | 756, with the admission and spreading changes below | 691 |
| Final code | 754 (0.04%) | 681 (0.01%) |

Requests per operation rose by 1.5% and 0.3%, and proposals not at all. By itself, leaving the first peer gave
1,138 ms: a lagging peer answers promptly, so a client that talks to no other peer cannot see the lag. The
second watch raises the client's height, requests then wait for it at the lagging peer, and the existing
routing moves them.

| Large case | Refused | p99 of the rest |
|---|---|---|
| Before | 2.3% | 1,283 ms |
| Only a higher in-flight limit while the offered rate has not risen | 1.6% | 1,193 ms |
| Final code | 0.00% | 725 ms |

With milder faults, every 60 s and without queues, that limit alone cut refusals from 0.24% to 0.01%.

## Handshakes at the second peer

A client passed its first request to the second peer directly after the first peer had reported over 15%
utilization. All clients see that report within a second or two. With 1,008 clients at 1 tx/s each and 6 ms of
the peer's event loop per handshake, that stalls the second peer for 6 s, and later the third.

| | p99 over 40 s with both events | Over 1 s |
|---|---|---|
| A request opens the connection | 1,826 ms | 2.1% |
| A probe opens it, with a probability of 1/8 per request | 554 ms | 0.00% |

The length and height resemble the measured spike. Also, a share moved by 1% per response, so a client with
one request a second needed 67 s to spread its load. It now needs 13 s; that is arithmetic, and the model's
latency did not change.

## Overload from many clients

72 clients offer 864 tx/s to organizations that can endorse 400. The model's peers queue without limit, like a
starved network thread. One seed; commits are those of the second half of a minute.

| Each row adds a change | Commits/s | Admitted p99 | With an advised window |
|---|---|---|---|
| Before | 18; 0 with cold peers, which did not recover | 31 s | 23/s |
| Overdue endorsements and cold peers count as congestion | 15 | 32 s | 17/s |
| The minimum limit falls from 8 to 3 | 250 | 1.8 s | 13/s |
| An overdue operation is not refused, and keeps its capacity | 279 | 5.3 s | 367/s |
| Final code | 391 | 4.4 s | 328/s |

Refusing at 800 ms made the loop open: each client sent its limit every 0.8 s, whatever the peers did. The
figures are sensitive to unrelated changes: an intermediate version gave 184/s and 14 s. The goal of 3 s is missed.

One client that steps from 1,000 to 2,500 tx/s against a ledger limit has the same figures before and after:
about 1,700 commits/s and a p99 of 1.2 s. Against saturated endorsers, 168 to 191 commits/s became 187 to 190.

## Rejected

| Option | Result |
|---|---|
| Hedge an endorsement as soon as its peer counts as busy, with a budget of 5% | This was expected to gain most. p99 fell from 756 to 689 ms and from 691 to 678 ms, but the share over 1 s rose to 0.15% and 0.14%. And `OverloadTest` committed nothing with one saturated organization. |
| Watch at the second peer and execute at the first | 612 instead of 585 ms, with the milder faults. It would save a first peer about 10% of a core, on paper. |
| No latency sample from a request with a handshake | No gain (771 against 767 ms at 4 tx/s), and a slow organization was recognized later. |

## Real processes

4 organizations of 3 peers at 400 tx/s for 24 s, with one first peer paused for 0.9 s of every 4.9 s. Other
work kept the load average at 100 to 140 on 32 cores. Runs alternated, nothing was refused, and the audit passed.

| ms | Before | After |
|---|---|---|
| p50 | 66; 83; 76 | 124; 55; 51 |
| p99 | 313; 336; 331 | 426; 308; 295 |
| Maximum | 975; 1,004; 1,107 | 632; 355; 337 |

One second of the last run's warm-up had a p99 of 1,118 ms.

## What remains

- Operations that pass the age of 800 ms before shedding starts keep their capacity. With one required
  organization saturated from the start, they block admission for 2.5 s in the scenario of `OverloadTest`.
- Idle sessions count towards the 16 at which the rules for many clients begin.
- The second peer's JVM has not compiled the endorsement path when the first hedge reaches it.
