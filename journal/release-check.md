# The promise check before the release

## Problem

The [last check on separate machines](failures-at-peak.md) preceded the read budget, the lane limit,
the faster snapshot, the status height changes and Raft's directory syncs. A model that wrote none of
the system repeated it at `4602e75`. **It found no safety violation.** One pair of liars missed the latency goal.

## Method

One network per plugin, both at once: 7 orderers and 7 organizations of 3 peers, each on a virtual
machine with 2 cores and 8 GiB, and 4 load hosts of 4 or 5 cores. Four sites are 20 to 60 ms apart, at 1 Gbit/s. With
4 million keys and 21 peers this is **smaller than the reference setup**. Processors differ by up to
a factor of 2, and each figure is from one run.

The load was 12,000 tx/s for 475 s after a ramp of 45 s, with 3,000 point reads and one range read a second,
10% chains, 1% races, 2% duplicates and about 6 exact adjustments a second. Its seeds were 59962734
(`bft`) and 72586512 (`raft`). Every node's `/status` was also recorded twice a second. A file on each
data disk was appended to without fsync, and lost bytes in every power loss.

## Schedule and worst seconds

p99 is that of one second's admitted arrivals. *Settled* means no refusal and a p99 of at most 1 s.

| Second | Fault | `bft` | `raft` |
|---|---|---|---|
| 55 to 68 | Leader: `equivocate`, `bad_bundles`. Successor: `withhold_batches`, `forge_blocks`, `censor_organization`. | The successor led after 0.5 s. Worst p99 2.8 s, then 1.1 to 2 s with refusals: **not settled in 13 s** | |
| 68 to 82 | Both equivocate, one as leader | Replaced in 0.6 s; settled in 1 s | |
| 82 to 94 | `flood_lane`; `flood_garbage` | Worst p99 1.7 s, none refused; settled within 5 s | |
| 94 to 228 | The same two forge and withhold blocks and report false heights; from 175 they equivocate, forge and report false heights | In force during the disk faults and partitions | |
| 55 to 67 | The leader and two others are killed | | Pause of 2 s, worst p99 3.2 s; settled in 4 s |
| 92 to 98 | The leader is paused | | Pause of 2 s, worst p99 4.2 s; settled in 4 s |
| 105 | An orderer and a first peer restart with empty disks | Ready in 42 s and about 70 s; worst p99 2.9 s | 50 s and 34 s; 1.8 s |
| 125, 150 | Two peers restart from disks 75 and 50 s old | Ready in at most 53 and 28 s | 34 and 44 s |
| 135 | An orderer restarts from a disk 80 s old | Ready in 55 s; worst p99 2.2 s | 38 s; 1.0 s |
| 180 to 190 | A site with 2 orderers and 2 organizations is cut off | No commits; resumed 1 s after the heal, settled in 8 s | About 5,600 tx/s go on; settled 4 s after the heal |
| 215 to 223 | One-way partition: packets from two sites to the other two are lost | No quorum and no commits; settled 6 s after the heal | About 2,400 tx/s go on; 4 s |
| 399 to 410 | The leader and a first peer lose power | Worst p99 1.9 s, none refused | Pause of 2 s, worst p99 2.6 s, none refused |
| 430 to 438 | A configuration update changes a block limit | Worst p99 1.0 s, none refused | 1.1 s, none refused |
| 446.5 | **All peers and orderers lose power**, within about 0.1 s | See below | |
| 538 | The same without load, 9 s after a second update | All ready in 15 s | 15 s |
| 750 | The same 5 s after a third update, with all processes stopped at one instant 2 s before | All ready in 18 s | 18 s |

Under `bft`, from second 105 to 191 the two liars and the rejoining or cut-off orderers together exceeded
f, so progress was not promised. That explains the stall at 180. The cause of the first row is not
isolated: the withholding leader, which nothing replaced, is the suspect. The logs agree with that. Its two victims asked
for a new view after 2 s, which is one request too few, and relays left exactly those two as slow sources,
three times in 12 s, once for the other victim. But three of the four generators had a p99 above 1 s in the
second before the fault, 9 s after the ramp from a cold start.

| After the restart at second 448.7, under load | `bft` | `raft` |
|---|---|---|
| Orderers ready, and first commit | 11 s | 11 s |
| All peers ready | 18 s | 20 s |
| p99 at most 1 s, with the backlog drained | 31 s | 33 s |
| Acknowledged commits lost | 0 | 0 |

Under `bft`, single seconds still had refusals until 48 s.

## Results

`audit --history` read all histories, one peer's blocks and the summaries of the other 20, in 177 s.

| Promise | Evidence | `bft` | `raft` |
|---|---|---|---|
| Equal blocks and flags | All 21 peers match the audit up to the last block | 20,759 blocks | 21,320 |
| | Sampled commit hashes are equal at equal heights, and no alarm was raised | 30,722 comparisons | 30,440 |
| A commit is valid in a block, and survives | Acknowledged commits after the ramp; the audit finds each at its position | 5,382,926 | 5,495,547 |
| Policy and reads decide; nothing is applied partly or twice; grain is conserved | Transactions validated again | 6,344,446 | 6,440,741 |
| | Flagged `DUPLICATE`; `READ_CONFLICT`; as forged or malformed | 263,643; 12,132; 113,402 | 172,828; 13,682; 0 |
| A refusal is never applied | Refused after the ramp; none was unresolved | 263,572 | 147,732 |
| A read equals the state at its height, and a client's heights never fall | Reads answered after the ramp | 1,412,933 | 1,409,988 |
| A ready peer's height never falls, and covers what any had before its start | `/status` samples | 34,756 | 34,650 |
| Every node returns unattended | Ready at one height at the end | 28 of 28 | 28 of 28 |

## Chaos runs on one machine

All passed, with every kind of fault. The first four ran together at a load average of up to 200 on 32 cores. No
peer or orderer code differs between the two commits.

| Commit | Plugin, orderers | Seed | Rounds | Transactions | Slowest recovery |
|---|---|---|---|---|---|
| `cedc7f2` | `bft`, 4 | 13269892 | 30 | 46,077 | 17.9 s |
| `cedc7f2` | `bft`, 7 | 32277489 | 20 | 34,649 | 16.4 s |
| `cedc7f2` | `raft`, 3 | 10858381 | 30 | 46,819 | 11.6 s |
| `cedc7f2` | `raft`, 5 | 3846881 | 30 | 46,691 | 16.2 s |
| `4602e75` | `bft`, 4 | 24300566 | 13 | 18,529 | 7.6 s |
| `4602e75` | `raft`, 3 | 11838120 | 13 | 17,882 | 9.6 s |

## The list of promises

Every test that `docs/promises.md` names exists. Five promises of other pages were missing there:
overload refusals, the commit hash alarm, repeatable imports, contract isolation and readable formats.

## What failed, and what is not covered

- The third power loss was meant to hit a second peak load. Its generators were still reading the earlier
  blocks 15 s before it, and 3 of the 8 wrote no history; the one log that was read says that `bench` exited because
  no peer served those blocks. The other five histories are in the audits. Only the first loss counts as one at peak.
- **Raft's directory syncs are not proved necessary or sufficient.** These disks save all creations
  and renames at any fsync, and tear no 4 KiB block. The runs show that the code recovers from lost file content.
- No update changed the set of orderers, and no load host lost power.
- Events, reports, proofs, the gateway and the `rocksdb` store were not under these faults. References were only in the chaos runs.
