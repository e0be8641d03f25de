# Replacing a leader, and keeping one

## Problem

Under `raft`, each return of an orderer cost an election, and nothing replaced a slow leader. Under `bft` on the reference
setup, a paused leader gave a second with a p99 of 2.4 s, and one that ran 15% of the time 2.8 s.

## A return without an election

| Option | Verdict |
|---|---|
| As under `bft`, enough orderers deny having granted a pre-vote | The returned orderer must abstain for the rest of the term, so a rolling restart still elects. |
| Fence only the votes of the next term | The orderer can also have forgotten that it held that term, which needs the same abstention. |
| All others answer, and one leads the highest term | Chosen. While any orderer is down, a return still costs an election. |

`resume-term.pml` holds for 3 orderers with 2 empty disks and 3 terms (3,678,419 states), 4 with 2 old disks (6,053,964), and 5 with one
(3,263,691). Fewer answers, ignoring the leader's log, and a second vote each violate it. The model assumes that a vote reaches
no later process of its candidate, so votes carry a nonce. Without that assumption it still held for 3 and 4 orderers, and the
search for 5 with 2 old disks did not finish.

## The rehearsal

7 orderers and 8 or 12 peers ran as processes at 100 tx/s, behind loopback proxies that put them into four sites 20 to 60 ms apart.
It found three faults that the tests without delays had missed.

- **A new `raft` leader stepped down at its first tick** unless a quorum had replied by then, because the time of the last reply
  started at 0. One run passed through 34 terms in 30 s. I first blamed the starved machine.
- A returning orderer fenced the term whenever the leader's answer was not among the first.
- On a starved machine every leader was slow and stepped down, which added to the backlog. Hence the grace period and its growth.

The machine was shared, at load averages of 50 to 130 on 32 cores, so these figures are no benchmark. Each is the worst second's p99
in ms, in three alternating rounds; a dash means that operations were unresolved after 8 s. Every run passed `audit --history`.

| Fault | 967ec1ee | With the changes | Only the SDK's | Only the orderers' |
|---|---|---|---|---|
| `raft`, the leader and the next two killed | 3,514; -; - | 2,773; 4,110; 3,877 | | |
| `raft`, the leader's messages delayed by 300 ms | 1,554; 2,220; 1,560 | 4,444; 2,505; 1,139 | | |
| `bft`, the leader paused | 4,452; 2,146; - | 2,441; 744; 814 | 6,504; 1,439; 2,095 | 3,791; 1,186; 9,290 |

The delayed leader was replaced in two of the three runs with the changes, and in none without. The noise hides each change's gain by itself.

## What the reference setup added

The first `raft` run there had seconds of 2.8 s for both a paused and a slow leader.

- The pause stopped blocks for only 1 s, but bundles kept going to the paused orderer. Probably the stall had raised the SDK's
  commit timeout, to which its test for silence was tied. That test now has a fixed timeout.
- The slow leader decided to step down after 1.2 s, and needed as long again to say so, probably since its messages wait for markers.
  Relying on its cooperation was my wrong guess. Followers now also treat it as dead.

## Collector stalls

At 75,000 tx/s, four orderers each stalled for about 0.5 s. Each stall shared its 10 s sample with a ZGC cycle of at least 0.6 s that
`High Usage` had started. Orderers now set their soft maximum heap to half the maximum. I could not reproduce the stall on one
machine, so the gain is not measured. A minor collection every 8 s cost 5% of a core, and had the worse p99 in one noisy pair.

## Still open

The `raft` timeout for a silent leader has no backoff. Orderers that lack CPU for seconds elect repeatedly.
