# Failures at peak load, on separate machines

## Problem

The promises had been checked on one machine, at a few hundred tx/s and with simulated power loss.
This check was made by a model that wrote none of the system before it, at peak load and with disks
that really drop unsynced writes.

## Method

14 organizations of 4 peers, 7 orderers and 14 load hosts, each on a virtual machine of its own. Peers
and orderers have 2 cores and 8 GiB. Four sites are 20 to 60 ms apart, at 1 Gbit/s. There are 40 million keys, 12,000 tx/s
of `harvest-peak.yaml` and 1,000 point reads/s. Traffic passes through tunnels that use the machines'
cores, and processors differ by up to a factor of 2. Each figure is from **one run**.

Every run started from the genesis, and ended with `audit --history` of all 14 histories against one
peer's blocks and the summaries of all 56. No audit found a violation.

| Run | Plugin | Build | Length | Ordered transactions | Audit | Plots |
|---|---|---|---|---|---|---|
| 1 | `bft` | 9b6790b (G1) | 460 s | 4,044,344 | passed, 216 s | [goodput](plots/failures-bft-goodput.svg), [p99](plots/failures-bft-p99.svg) |
| 2 | `raft` | 6bbe150 (ZGC) with fixes 1 and 2 | 440 s | 3,531,745 | passed, 195 s | [goodput](plots/failures-raft-goodput.svg), [p99](plots/failures-raft-p99.svg) |
| 3 | `bft` | fixes 1 to 3 (ZGC) | 330 s | 4,279,148 | passed, 208 s | [goodput](plots/failures-lying-goodput.svg), [p99](plots/failures-lying-p99.svg) |
| 4 | `raft` | the same | 90 s | 951,406 | passed, 64 s | [goodput](plots/failures-three-crashed-goodput.svg), [p99](plots/failures-three-crashed-p99.svg) |
| 5 | `bft` | the same | 53 s | 498,117 | passed, 31 s | |

A first attempt at run 2 was discarded without an audit: a generator under ZGC missed its start time.

Below, p99 is that of one second's arrivals. *Settled* is the time from the fault to the first second with
no refusal and p99 at or under 1 s, after the disturbance. Between faults the median second had a p99 of 480
to 500 ms in run 1, and 360 to 490 ms in run 2. Single seconds reached 1.3 s without a fault, and 1.7 s
in the first 40 s, while the JVMs were cold.

## Crashes, pauses and disks

| Fault | Run, second | `bft` | `raft` |
|---|---|---|---|
| The leader loses power | 3 at 36; 2 at 42 | Pause of 1.5 s, worst p99 1.7 s, none refused, settled in 3 s | Pause of 2 s, worst p99 3.1 s, 855 refused, settled in 5 s |
| The leader and its 1 or 2 successors are killed | 1 and 2 at 72; 4 at 38 | Pause of 1 s, worst p99 1.9 s, none refused, settled in 4 s | Run 2: **no commits for 21 s** (finding 3). Run 4: pause of 2 s, worst p99 2.7 s, 1,177 refused, settled in 4 s. Their return 18 s later paused commits for 1 s, with 1,904 refused. |
| A first peer and a relay are killed | 108 | Worst p99 1.0 s | Worst p99 0.6 s |
| The same peers, restarted after 14 s | 122 | Ready in 39 and 41 s | Ready in 33 and 44 s |
| A first peer and a relay are paused for 12 s | 135 | Worst p99 1.7 s, settled in 5 s | Worst p99 0.9 s |
| A first peer and a relay get 20 disk operations/s for 15 s | 157 | Worst p99 1.3 s, settled in 5 s | Worst p99 1.4 s, settled in 5 s |
| A site with 2 orderers and 4 organizations is cut off for 12 s | 182 | 5,000 tx/s go on. Of the arrivals until it settled, 145,238 of 360,212 were refused. Settled 15 s after the heal. | 5,100 tx/s go on. 56,451 of 527,209 were refused. Settled 27 s after the heal, with the backlog committed. |
| An orderer restarts from a disk 150 s old | 222 | Ready in 67 s, worst p99 1.4 s | Ready in 60 s; overlaps the backlog above |
| An orderer restarts with an empty disk | 236 | Ready in 86 s. It was the leader: pause of 1 s, worst p99 1.4 s. | 68% done after 64 s, when the power failed. Ready 49 s after the restart. |
| A first peer restarts from a disk 132 to 142 s old | 250; 240 | Ready in 94 s | Not ready after 60 s, when the power failed. Ready 43 s after the restart. |
| A peer restarts with an empty disk | 250; 160 | 2.6 million transactions behind. Not ready after 95 s, when the power failed. Ready 108 s after the restart. | 1.5 million behind. Ready in 99 s, by replay. |

The first peer and the relay belonged to different organizations. While the two peers of run 1 caught
up, the median p99 was 498 ms against 476 ms before.

## Power loss on all peers and orderers

All 63 processes were frozen at one instant of the shared clock. Then each machine lost its unsynced
writes, one after the other, which took 70 s in run 1 and 97 s in run 2, and all were started together.
The generators ran throughout. The kernel may have written back some data on the machines that came
last; the 7 orderers came first.

| After the start of the processes | `bft` | `raft` |
|---|---|---|
| Orderers ready | 11 s; the last at 14 s | 11 s; the one that was still catching up at 49 s |
| First commit | 21 s | 18 s |
| Peers ready, without those that were catching up | 17 to 55 s | 16 to 32 s |
| 10,000 commits a second | 32 s | 25 s |
| Acknowledged commits lost | 0 | 0 |

Both runs ended about 44 s after the restart. Some operations were still refused then, and p99 was 1.2 s or
more, so the time to a p99 of 1 s was not measured.

## Two lying orderers

Run 3 applied each pair to the leader and its successor for 17 s, with 4 s between pairs.

| Leader; successor | Second | Longest pause | Worst p99 of admitted | Refused | Settled | Within 3 s and 10 s |
|---|---|---|---|---|---|---|
| `censor_organization`, both | 60 | none | 0.6 s | 0 | | Void: no latency changed, so apparently no client was using those two orderers |
| `withhold_batches`, both | 81 | none | 1.2 s | 0 | 1 s | yes |
| `flood_lane`, both | 102 | 2 s | 4.9 s | 19,337 | not while it lasted | **no** (finding 4) |
| `stall`; `slow_leader` | 123 | 2 s | 3.0 s | 8,102 | 6 s | yes |
| `forge_blocks`, `bad_bundles`; `withhold_blocks`, `flood_messages` | 144 | none | 6.4 s | 1,711 | 5 s | yes |
| `equivocate`, both | 165 | 1 s | 2.0 s | 0 | 2 s | yes |

Run 5 repeated `censor_organization`, for 20 s, on the leader and on the only orderer of the busiest site.
All operations committed and none was refused. The worst p99 was 2.6 s, and it settled in 2 s. Two later
seconds reached 1.4 s, probably from the SDK's trial bundles.

## Rolling restart

In run 3, from second 186 to 314, the orderers restarted 18 s apart. Meanwhile the peers restarted in
four waves, one peer of every organization at a time, and each was ready after 11 to 38 s.

| Seconds | Orderers not ready | Refused | p99 of admitted: median second, worst |
|---|---|---|---|
| 186 to 245 | one, and two from 241 | 0 | 0.8 s, 2.3 s |
| 245 to 268 | up to two | 50,166 of 275,460 | 3.2 s, 7.3 s |
| 268 to 316 | one | 0 | 0.7 s, 1.9 s |

The middle period broke the documented procedure. One orderer needed 41 s to be ready, and my script made
each wait only for its predecessor, which had not restarted yet. The other six took 3 to 17 s.

## Findings

1. **An unreachable organization displaced unrelated operations.** Operations that waited for a cut-off
   site held their admission slots until the connection timed out after 6 s. In run 1 the largest
   organization, outside that site, had 5,804 refused, and committed 4,600 in 5 s against 7,900 afterwards.
   An operation now gives up its slot once all peers of the organization have been silent for 650 ms.
   In run 2 the same organization had no refusal during the cut, and committed 8,028 in those 5 s. Dropping
   and retrying the request was rejected: it would never finish on a link slower than that limit.
2. **The backlog of an outage was refused when the outage ended.** All waiting operations asked for
   admission at once, and that organization had 26,006 refused. They now share an eighth of the limit,
   behind new operations. In run 2 it had 5,444 refused; by then the oldest had reached their 30 s timeout.
   The cost: draining kept p99 at 1.2 to 2 s for 10 s more. Runs 1 and 2 also differ in plugin and
   collector, so the regression tests in `PeerFaultTest` are the controlled comparison.
3. **An orderer's catch-up waited on dead sources.** In run 2 the old leader was still catching up when
   three others were killed, so four of seven could give no receipt. A stall is then correct, but it
   lasted 21 s for 660 blocks. The fetcher took sources in turn, and spent a timeout of 1.5 s on each
   dead one. It now asks sources with a recent status first. Reading it also showed that a response
   after its timeout was discarded, so a slow link made no progress at all. Both have tests in the orderer's
   `RecoveryTest`; this sequence was not repeated on the machines. My first guess, a flood of payload
   requests, was wrong: the event loop of another recovering orderer used 19% of a core, and sent 302 envelopes.
4. **Two flooding lanes are not limited at peak.** The ledger took about 500,000 replayed
   transactions in those 17 s, or 30,000 a second. Duplicates are cheap for peers, so most peers stayed
   within a second of the head, and the lane throttle, which acts on their lag, let the flood grow. The
   orderers fell behind instead: two by up to 60 blocks, and the leader changed three times. See
   [flooding lanes](flooding-lanes.md) for the fix.

## What is still slow

| Wait | Cause |
|---|---|
| A warm orderer catches up at about 130 blocks/s, three times the arrival rate, and a cold one at 25. | One request of 4 MiB at a time, and compilers that take 64% of a core. |
| A peer replays about 30,000 tx/s. | Validation on 2 cores. At that rate 10 million transactions take 9 minutes under load, so a snapshot must do it. |
| A snapshot was not hashed after 69 s. | Its sources had just restarted. Replay finished first. |
| A site is back 13 s after the heal. | About 5 s until its peers fetch again, then the replay. |

## Not run

- A peer 10 million transactions behind, and any catch-up that ended in a snapshot.
- Power loss on the load hosts, a rolling restart under `raft`, and most pairs of lying behaviors.
- Repeats of any run.

## Review of `StorageFaultTest`

Its author changed it twice after failures.

| Change | Verdict |
|---|---|
| Directories are named instead of drawn by seed. | The assertions are unchanged, but the change also cut the damage rounds from 7 to 5, and raised the load from 30 to 50 tx/s. The two rounds are restored, and the test passes under both plugins. |
| A deleted segment is not restored if the peer has extended an earlier one. | As strict: the audit then reads only what the peer wrote, and a gap would fail it. |

## Power loss on all machines at once

Two short runs followed the fixes above: `raft` at `2d9b758` and `bft` at `6639eb8`. After 15 s at
12,000 tx/s all nodes were frozen at one instant and the generators stopped. Within about 10 s all 78
machines lost their unsynced writes together, and all nodes were started.

| | `raft` | `bft` |
|---|---|---|
| All 63 nodes ready, without load | 33 s | 26 s |
| Ordered transactions | 316,458 | 314,789 |
| A new transaction commits, and `audit --history` passes on 56 peers | yes | yes |

An earlier `bft` attempt, in which most generators missed their start, also passed.

## A test that was narrowed

The test of finding 1 got a warm-up after it failed, and an independent check found that the warm-up
hides a defect. A new client that starts at 4,000 operations/s while one organization is silent did not
commit 2,743 of 20,000 unrelated operations, all in its first 2.4 s. The likely cause is the first hedge
delay of 1 s, during which the admission slots fill. **Not fixed**; the case without the warm-up
belongs in `PeerFaultTest` with the fix.
