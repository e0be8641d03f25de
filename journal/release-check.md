# The promise check before the release

## Problem

[The first check](#the-first-check) preceded standby delivery, decision subscriptions, leader skipping,
the orderly stop, Raft's vote file, the SDK's second watcher and the bound on request memory. A model that
wrote none of the system repeated it. **It found no safety violation.** Chaos runs found two faults in a start on a
full disk. The same model fixed both, and then ran on separate machines at `8dd9bf1`.

## Faults found

| Fault | Evidence | Fix |
|---|---|---|
| A `bft` orderer that started on a full disk stopped with "start() has not been called". Its cleanup resigned through a plugin that had not started. | Both `bft` chaos runs at `67b8aaf` failed. | No task of the event loop runs after a failed start. `EventLoopTest` and `OrdererNodeTest` fail without that. |
| A node that got space during its start had failed to unpack ACCP, and ran on with the JDK's Ed25519. | Round 18 of seed 48470836 took 87 s, and 61 s in a second run. Without the optimizing compiler, that orderer finalized blocks at half the network's rate, and was `ready` while 2,000 behind. | The node stops with the cause (`BadInputTest`). The round takes 0.5 s. |

The second fault broke no limit of the chaos run. The first guess, a load average above 100, was wrong. It was
found by running rounds 17 and 18 alone while polling every `/status`.

## Method on separate machines

One network per plugin, both at once: 7 orderers and 7 organizations of 3 peers, each on a virtual
machine with 2 cores and 8 GiB, and 4 load hosts of 4 or 8 cores. Four sites are 20 to 60 ms apart, at 1 Gbit/s. With
4 million keys and 21 peers this is **smaller than the reference setup**. Processors differ by up to
a factor of 2, and each figure is from one run. `bft` orderers ran under `FaultyOrderer` until their first
restart, and the two liars until the first power loss.

The load was 12,000 tx/s for 465 s after a ramp of 45 s, with 3,000 point reads and one range read a second,
10% chains, 1% races, 2% duplicates and about 6 exact adjustments a second. Its seeds were 62607428
(`bft`) and 84649461 (`raft`). Every node's `/status` was also recorded twice a second. A file on each
data disk was appended to without fsync, and lost bytes in every power loss.

## Schedule and worst seconds

p99 is that of one second's admitted arrivals. *Settled* means no refusal and a p99 of at most 1 s. Until
second 339, no write was refused unless the row says so.

| Second | Fault | Worst p99 under `bft` | Under `raft` |
|---|---|---|---|
| 45 to 74 | None, but a peer's pause of 1 s for a disk copy | 0.64 s | 0.64 s |
| 75 to 90 | Leader: `equivocate`, `bad_bundles`. Successor: `withhold_batches`, `forge_blocks`, `censor_organization`. | 1.8 s; settled in 5 s, then 0.61 s. The successor led from 75.6 on. | |
| 98 to 110 | Leader: `withhold_batches`, `withhold_votes`. The other: `withhold_commits`, `delay_messages`. | 0.53 s | |
| 115 to 130 | Leader: `stall`. The other: `force_view_changes`. | 2.2 s; 2,155 refused; settled in 3 s | |
| 75 to 90 | The leader and two others are killed | | 2.6 s; pause of 2 s; settled in 3 s |
| 120 to 126 | The leader is paused | | 2.9 s; settled in 2 s |
| 140 to 150 | A relay is paused, and its children have standbys | 0.50 s; they left it in 0.2 s | 0.48 s |
| 155 to 163 | The same without standbys | 1.3 s; they left it in 0.9 s | 1.4 s |
| 168 to 174 | A first peer is paused | 0.58 s | 0.57 s |
| 185, 200, 215 | The leader gets SIGTERM | 0.5, 1.0 and 0.7 s | 1.1, 1.1 and 0.8 s |
| 6 s after each | It starts again | 0.6, 1.4 and 0.8 s | 0.8, 0.4 and 0.7 s |
| 230 to 234 | An orderer is paused for a disk copy while another rejoins; under `bft` it leads | 3.3 s; 995 refused | 0.6 s |
| 232 to 385 | The same two liars forge and withhold blocks and report false heights; from 363 they equivocate, forge and report false heights | In force during the next five rows | |
| 235 | An orderer and a first peer restart with empty disks; under `bft` the orderer leads | 1.7 s; 1,696 refused. Ready in 121 and 127 s | 0.6 s. 63 and 34 s |
| 255, 270 | Two peers restart from disks 200 and 44 s old | 0.8 s. Ready in 107 and 91 s | 0.5 s. 35 and 33 s |
| 285 | An orderer restarts from a disk 55 s old | 0.9 s. Ready in 29 s | 0.6 s. 37 s |
| 340 to 350 | A site with 2 orderers and 2 organizations is cut off | Almost no commits; settled 5 s after the heal | 5,100 tx/s go on; 7 s |
| 366 to 374 | One-way partition: packets from two sites to the other two are lost | No quorum and no commits; settled 4 s after the heal | 2,500 tx/s go on; 5 s |
| 392 to 399 | A configuration update changes a block limit | 1.2 s, none refused | 0.9 s, none refused |
| 412, 462 | **All peers and orderers lose power**, within about 0.1 s, and start 2.5 s later | See below | |

Under `bft`, from second 232 to 357 the two liars and the rejoining orderers together exceeded f, so progress
was not promised. That explains the stall at 340. It also explains the three peers: they were level with the network
within 25 to 45 s, but had only 4 of the 5 answers that readiness needs until the empty orderer had caught up.

| From each start after a power loss, under load | `bft` | `raft` |
|---|---|---|
| First commit | 8; 8 s | 8; 9 s |
| All peers ready | 19; 16 s | 18; 18 s |
| p99 at most 1 s | 32; 30 s | 32; 32 s |
| Acknowledged commits lost | 0 | 0 |

After the first loss, up to 3 arrivals a second were still refused until the second, and under `bft` 71 in the last 2 s.

## Results

`audit --history` read all histories, one peer's blocks and the summaries of the other 20, in 92 and 86 s on 8 cores.

| Promise | Evidence | `bft` | `raft` |
|---|---|---|---|
| Equal blocks and flags | All 21 peers match the audit up to the last block | 18,120 blocks | 18,827 |
| | Sampled commit hashes are equal at equal heights, and no alarm was raised | 18,167 comparisons | 17,642 |
| A commit is valid in a block, and survives | Acknowledged commits after the ramp; the audit finds each at its position | 5,174,086 | 5,246,503 |
| Policy and reads decide; nothing is applied partly or twice; grain is conserved | Transactions validated again | 5,713,047 | 5,685,620 |
| | Flagged `DUPLICATE`; `READ_CONFLICT`; as unendorsed or malformed | 172,551; 11,217; 65,433 | 137,925; 11,684; 0 |
| A refusal is never applied | Refused after the ramp; none was unresolved | 354,888 | 277,094 |
| A second watcher changes no verdict | Hedged watches of committed operations | 311,144 | 242,582 |
| A read equals the state at its height, and a client's heights never fall | Reads answered after the ramp | 1,370,479 | 1,352,734 |
| A ready peer's height never falls, and covers what any had before its start | `/status` samples | 21,151 | 21,704 |
| Every node returns unattended | Ready at one height at the end | 28 of 28 | 28 of 28 |

## Chaos runs on one machine

Two or three ran at once. The audit passed in all, also in the two that failed.

| Commit | Plugin, orderers | Seed | Rounds | Result, and slowest recovery |
|---|---|---|---|---|
| `67b8aaf` | `bft`, 4; 3 peers per organization | 35141539 | 26 | **Failed**; 8.6 s |
| | `bft`, 7 | 48470836 | 20 | **Failed**; 86.9 s |
| | `raft`, 3 | 53739724 | 26 | 7.3 s |
| | `raft`, 5 | 73253780 | 26 | 14.5 s |
| | `raft`, 3; 1 peer per organization; only disk faults and power losses | 39731679 | 30 | 12.3 s |
| `6d941bf`, first fix | `bft`, 4; 3 peers per organization | 35141539 | 26 | 8.8 s |
| | `bft`, 7 | 48470836 | 20 | 61.1 s |
| | `bft`, 4 | 24729241 | 26 | 9.3 s |
| | `raft`, 3 | 84499602 | 26 | 7.5 s |
| `8dd9bf1`, both fixes | `bft`, 7 | 48470836 | 20 | 7.5 s |
| | `bft`, 4 | 98938305 | 26 | 8.0 s |
| | `raft`, 3 | 93875011 | 26 | 6.2 s |
| | `raft`, 5 | 50325160 | 26 | 12.3 s |

## The new promises on one machine

At `6d941bf`, with 7 orderers and 7 peers on heaps of 512 MiB, at 500 tx/s. No write was refused, and both
histories pass the audit. An earlier `raft` run on the overloaded machine passed it too, with handovers of up to 8 s.

| Check | `bft` | `raft` |
|---|---|---|
| SIGTERM to the leader, three times: longest time without a block | 0.08 s | 0.23 s |
| Also to its successor; with its successor dead | 0.14; 0.06 s | 0.34; 0.29 s |
| Without a quorum, or to all at once: time to the exit | 1.5 s | 2.6 s |
| The `vote` file has a flipped bit, is empty or is missing | | Stops with the remedy, which works |
| `raft-meta` is overwritten, or `vote` is an old copy | | Rejoins |
| For 10 s each, every organization keeps 2 or 6 requests of 15 MiB, or 60 of 1 MiB, open at a peer and an orderer | No exit; worst p99 0.6 s | No exit; 1.6 s |

## What remains, and what is not covered

- An orderer can report `ready` while it is far behind: 2,000 blocks above, and 250 on separate machines. No
  starting peer became ready too early, but a rolling restart goes by `ready`.
- The pause at second 155 made all `bft` orderers limit a correct orderer's lane for its duplicates. Nothing was refused.
- Where ACCP cannot load for another reason than space, a node still only warns and runs slowly.
- Leader skipping did not shorten the stall at second 115: the views went through all orderers four times in 3 s,
  and no replica logged `TIMED_OUT_BEFORE` until second 236. Its gain was not measured here.
- **Raft's directory syncs are not proved necessary or sufficient.** These disks save all creations
  and renames at any fsync, and tear no 4 KiB block. The runs show that the code recovers from lost file content.
- No update changed the set of orderers, and no load host lost power. Only the first check flooded lanes.
- Events, reports, proofs, the gateway and the `rocksdb` store were not under these faults. References were only in the chaos runs.

## The first check

It ran at `4602e75` on the same layout, with the seeds 59962734 and 72586512. The audits of 6.3 and 6.4 million
transactions and six chaos runs passed.

- The first pair of liars above **missed the latency goal**: p99 was 1.1 to 2.8 s, with refusals, for all 13 s.
  [Decision subscriptions](withholding-orderers.md) followed. That fault also began only 10 s after the
  ramp, against 30 s now, so the two runs do not isolate their gain.
- `flood_lane` with `flood_garbage` gave a worst p99 of 1.7 s without refusals, and settled within 5 s.
- After a power loss of all nodes, the first commit came in 11 s, and a p99 of 1 s in 31 s (`bft`) and 33 s (`raft`).
- A later power loss missed its load, whose generators were still reading the earlier blocks. One load run per network avoids that.
