# Delay is not overload

## Problem

The client's limit took any delay above 1 s for a queue. A network that was merely slow lost
[62% of its load](bugs/slow-commits-cause-refusals.md), and a short spike left [40% refused for good](bugs/refusals-outlast-latency-spike.md).
The orderers' throttle had [the same mistake](bugs/delay-to-peers-throttles-ordering.md).

## Two designs

Both gave `GradientLimit` a base delay, which it leaves out. Commit 588672d8 holds both, with the switch. [One rule](#one-rule) has since replaced them,
and [load control](../docs/reference/sdk-internals.md#load-control) describes that.

| Design | The base delay is |
|---|---|
| Measured (`BaseDelayProbe`, the default) | The lowest mean delay since a stall, or since fewer transactions in flight have failed to shorten it |
| Reported (`ReportedBaseDelay`, `-Dwuhollow.base_delay=reported`) | The delay, less the time that the own peers and f+1 orderers report for their queues |

**Reports are better wherever the queue is reported, and have no bound where it is not.** Links, consensus and nodes of 0.4.0 report nothing, and a saturated
leader has [been the bottleneck before](sdk-load-control.md#orderers-that-run-out-of-cpu). The measured design's worst case ends by itself, so it is the default. It also trusts no other member's word.

It replaces the drifting minimum delay, the target that was derived from it, and the separate shedding states of the admission queue and of a collector's credits.
**It does not shorten the list of controllers:** the throttle for refusing peers, the deadline of 550 ms, the transitions and the peers' queues remain, and probes and stalls add constants of their own.

### Simulated

`SharedValidatorModel`: 14 members, a skew of 0.5, a capacity of 100,000 tx/s, 45 s, one seed. A cell has the share refused with 14 clients, and with 1,008.
The slowest commit is that of a steady overload, after its first 5 s.

| Scenario | 0.4.0 | Measured | Reported |
|---|---|---|---|
| Half load; the delay steps from 0.23 to 1.4 s | 68%; 67% | 0; 0 | 0; 0 |
| 0.8 s, with 5 s at 1.7 s | 30%; 27% | 0; 0 | 0; 0 |
| A stall of 6 s, and then 0.8 s | 7%; 5% | 0; 0 | 0; 0 |
| The delay rises to 1.8 s within 5 s | 79%; 80% | **9%; 10%** | 0; 0 |
| 10 s at 150%, and then 70% at 0.8 s | 23%; 22% | 11%; 11% | 10%; 10% |
| 150% at 1.4 s | 88%; 88% | 31%; 29% | 29%; 29% |
| 25 s at 150%: refused | 25%; 24% | 24%; 25% | 24%; 25% |
| The same: slowest commit, s | 0.9; 1.2 | **1.3; 1.4** | 1.0; 1.3 |
| The same, in a queue that nobody reports | As above | As above | **Nothing refused, and 13 s after 38 s of overload** |

### Real processes

All processes shared four cores of a 32-core VM, without the optimizing compiler, and the three versions ran in turn. No run was audited.
One client sent 530 tx/s to one orderer behind a proxy. Each cell has three runs.

| Fault | | 0.4.0 | Measured | Reported |
|---|---|---|---|---|
| The link to the orderer carries half the load | Refused, % | 50, 50, 48 | 54, 50, 52 | 0, 0, 0 |
| | p99 after 6 to 14 s, s | 1.3, 1.3, 1.3 | 1.5, 1.3, 1.5 | **9.3, 9.3, 9.3, rising** |
| The orderer's delay rises to 1.4 s within 5 s | Refused in the first 23 s, % | 51, 52, 52 | **48, 38, 37** | 0, 0, 0 |
| | In the next 10 s, % | **66, 65, 66** | 0, 0, 0 | 0, 0, 0 |

For overload, four members offered 14,000 tx/s for 20 s to four peers on two cores: 9,800, 2,500, 1,100 and 600. These are all eight rounds, some on slightly earlier commits.
In rounds 1 to 3 the peers had those two cores from their start, and often stayed cold. **From round 5 on, other work starved the load generator** (load averages of 105 to 175),
in some runs already at 400 tx/s. So the table cannot rank the versions' goodput.

| Round | Thousand tx/s: 0.4.0; measured; reported | Refusal p99, s | Admitted p99, s | The two small members commit, % |
|---|---|---|---|---|
| 1 | 3.4; 4.6; 6.8 | 0.7; 0.7; 0.8 | 1.0; 1.0; 1.1 | 69, 86; 86, 100; 93, 100 |
| 2 | 3.9; 4.1; 4.4 | 0.8; 0.7; 0.6 | 1.1; 1.0; 1.2 | 77, 95; 92, 93; 94, 100 |
| 3 | 7.5; 3.2; 7.0 | 0.7; 0.6; 0.6 | 1.0; 1.1; 1.0 | 100, 100; 67, 93; 100, 100 |
| 4 | 6.0; 4.7; 4.8 | 0.6; 0.6; 0.6 | 1.0; 1.0; 1.0 | 92, 100; 88, 100; 88, 94 |
| 5 | 3.7; 2.1; 4.0 | 5.8; **10.1**; 7.7 | 5.6; 10.6; 6.6 | 87, 94; 55, 83; 94, 100 |
| 6 | 4.5; 4.8; 6.6 | 3.6; 2.5; 1.5 | 5.2; 3.1; 1.7 | 87, 100; 96, 100; 90, 100 |
| 7 | 5.4; 5.4; 5.4 | 1.1; 1.4; 1.7 | 1.6; 1.6; 2.3 | 94, 97; 100, 100; 93, 100 |
| 8 | 4.7; 2.5; 6.1 | 4.1; **11.2**; 1.1 | 4.7; 12.4; 1.8 | 92, 100; 73, 100; 98, 100 |

In rounds 1 to 4, nothing was refused from 2 s after the overload. In one more pair with a generator that could not keep its schedule of 40,000 tx/s,
the refusal p99 was 12.6 s with 0.4.0, and 21 s with the first version of the measured design.

## What failed

These were found in the model at 150% of the capacity, and in the SDK's simulated tests.

| Variant | Result |
|---|---|
| A client probes only if it has refused something in the last 500 ms | Refusals pause while the drained queue fills again. Those clients then admitted bursts during the others' probes, which found no shorter delay. The slowest commit rose to 14 s. Overload is now remembered for 5 s. |
| A probe's delay is compared with that at its start | At the onset of overload the queue still grows, so the probe missed it: 5.9 s. It is now compared with the peak during the probe. |
| One probe without a queue ends the refusals | Recovery after a gradual slowdown takes 5 s less, but on an overloaded slow network the slowest commit rose to 12.5 s. Two are needed. |
| A probe's own refusals do not count as overload | Clients dropped out of the probes: up to 17 s. |
| Half as many in flight at the same delay shows that there is no queue | A large member's share halves in real overload too: up to 18 s. A third is safe in the model, and took the gradual slowdown from 24% refused to 9%. |
| Any gap in a client's own completions is a stall | Clients with 12 operations a second have such gaps in overload, and their base delay followed the queue: 1 commit under 3 s in `TailLatencyTest`, where 500 are required. Requiring six missed completions gave 83. New blocks now count as progress too. |
| What a transition holds back joins the backlog | Real overload then kept it for longer than the promised 10 s. |
| Every stall defers the peers' refusals | Saturated peers pause too, so overload was not refused in time. |

## One rule

Each design had a bad case. The measured one refused for 5 to 20 s on a gradual slowdown. A tester paused an orderer for 4 s as 1,750 tx/s met a link for 650, and it kept a queue of up to 33 s.
It also took a client's own lack of CPU for a stall. The reported one had no bound for a queue that nobody reports.

While a delay rises, a client cannot tell a queue from a slower network by that delay. **It can by the rate of completions.** More load leaves that rate as high as it was, or higher.
A slower network lowers it, and the delay grows by the time that the completions fall behind. `Slowdown` counts that time. A stall is its extreme, and the rule for a slow leader became unnecessary.
A lasting loss of capacity looks like a slowdown, so at most 2 s count, or 3 s of a stall, and refusals take them back. Reports now only spare the probes, and pace the [backlog](backlog-after-an-outage.md).

`SharedValidatorModel` as above, for 40 s, with a queue that nobody reports. Cells have 14 clients, and 1,008. The first three designs were prototypes, and are not committed.

| Design | To 1.8 s within 5 s: refused, % | To 2.6 s within 8 s | 150%: slowest commit, s | Verdict |
|---|---|---|---|---|
| Measured | 10; 11 | 26; 26 | 1.9; 2.6 | |
| Trust the reports, up to 3 s of throughput in flight | 0; 0 | 0; 0 | **4.0; 4.3** for 10 s | Simple and stable, but failed five overload tests |
| A floor of 1.3 times the usual rate | 0; 0.3 | 11; 7 | 2.3; **7.2** | Clients in different modes spoil each other's probes |
| Trust the reports unless the client's own load has risen | 0; 0 | 0; 0.4 | 4.0; **28** | The same |
| **Completions behind their usual rate** | 0; 0 | 0; 0 | 1.9; 2.0 | Chosen |

The last row is from just before the threshold rose by a third, which two tests of small clients needed. Overload that begins with a stall of 4 s has a slowest commit of 1.4 s after 20 s, against 4.2 and 4.7 s.

| Variant that failed | Result |
|---|---|
| Only the deficit itself counts, and not the whole rise of the delay | A small client's count is too noisy, and it stayed at the edge of its limit for good. The decision is now yes or no. |
| No threshold | Small members never refuse, so their noise added up to a longer common queue. |
| The limit does not fall while the delay is under half its target | A cold validator's first burst stayed: 13% of the commits took over 2 s. |
| A member whose own peers refuse its requests | Its rate falls too. By reading and `GradientLimitTest`, its limit could allow 2 s more, so their refusals take the slowdown back. |
| No collapse rule | In the first prototype, a rise to 4 s refused 53 and 42%, against 16 and 18% with it and a restored limit. It stays. |
| No deadline of 550 ms, to keep finished work | `CpuBoundNetwork` at 112,000 tx/s, three seeds: 0.3 to 0.9% more goodput, and a refusal p99 of 1.02 to 1.19 s instead of 0.71 to 0.86. It stays. |
| No such deadline at the own peers only | 0 to 0.8% more, and 1.14 s on one seed |

### The list has not become shorter

| | 0.4.0 | Both designs | Now |
|---|---|---|---|
| Named constants in `admission`, `routing` and `submission` | 158 | 177 | 194 |

Gone are the second design and its switch, the rule for a slow leader, and the separate backoff and budget for another member's refusals. New are `Slowdown`, `BacklogPacer`, an orderer's share, and the rule for busy lanes.
Some of the new constants belong to other changes. What stands in the way is that each remaining controller sees a queue that no other sees: the peers' refusals reach clients with hardly anything in flight, and only probes find a queue on a link.

## What remains

- In one run of the reference setup, the admitted p99 in overload was 1.7 to 1.9 s, against 1.4 to 1.7 s with 0.4.0. The cause is not known.
- The runs of the overload on idle machines, with a generator that lacks CPU, have not been repeated. Only `StallDetectorTest` shows that a late event loop is no stall. Starved network threads still look like one.
- A gradual slowdown of over 2.5 s causes refusals for up to 30 s. So can a smaller one that takes minutes, or that meets a rising load.
- Overload on a network that has slowed down gradually takes the slowdown back, and goodput is 55 to 80% of the capacity for about 10 s.
- Probes need clocks that agree within a fraction of a round trip. Skewed clocks were not tried.
- 18 clients with 12 operations a second each needed about 20 s to bound an unreported queue, against 8 s with 0.4.0.
- After a sudden delay to the peers, the orderers' throttle still acts for some seconds. The lanes are in [slow orderers](slow-orderers.md).
- A returning peer gets requests that need a key's turn, reads and watches at once. If its sibling stops next, it gets everything while it is cold.
