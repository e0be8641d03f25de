# Shortening the replay after a crash

## Problem

After a power loss on the reference setup, the p99 was under 1 s only after [26 s](reference-runs-0.4.md#second-cluster). A later run (1341585e, `raft`, 10,600 tx/s,
page cache lost) took about 20 s, and its 56 peers' logs show the phases:

| Phase | Ends after, s | Work |
|---|---|---|
| The JVM and the stores open | About 3 | |
| The recent decisions are loaded, and the port opens | Median 5.1; 3.2 to 7.4, and once 13.5 | Up to 330,000 transactions since the status index's last file, on one thread |
| The replay ends | Median 9.8; 90% by 13.5 | Up to 1,077 blocks since the state's last flush |
| Ready | Median 13.9; 90% by 19.2 | The reference and balance indexes read up to 524,288 transactions each, and the orderers become current |

**My wrong guess was the cold disk.** The three peers whose samples I read had no idle time, and almost no wait for the disk, until the replay ended.
Each of the four structures had its own limit, sized for the highest rate, and each decoded its blocks separately, in code that was not compiled yet.
The indexes' limits count transactions, so all peers can be at their worst point together.

## Options

| Option | Result |
|---|---|
| **Flush after 256 blocks, once a fraction of the old limit is reached** | Chosen for the state and the three indexes. That is about 7 s at 12,000 tx/s. Under high load blocks come at half the rate and the old limits come first, so capacity is unchanged by construction. Counting blocks needs no clock. |
| Lower limits at every rate | Rejected without a run: four times the runs and merges where the CPU is the limit. |
| Open the member indexes before the replay, and feed them from it | Rejected by reading. The balance index deletes runs above the ledger's height, and at the savepoint that can be a large merged run. |
| **Do not verify endorsements again** | Chosen. A block without a `BAD_ENDORSEMENT` flag had only valid ones. The flags come from the same disk as the state, and a rebuild and the audit still verify everything. |
| Apply stored verdicts without validating | Not built. The log has no changes, and deltas need the state, so only the checks would be saved. The comparison of commit hashes would be lost. |
| **Open the port before loading the decisions** | Chosen. Restarted orderers wait only for markers and blocks. |
| **Check the state's files more slowly in the first minute** | Chosen. The check took 4 to 7% of a core in those samples, and now has a fifth of its share. Not timed. |

## Results

Two peers of one bank followed one network at 8,000 tx/s, one with cc79a60f and one with 2f99ee94. Both were frozen together and copied six times, 11 s apart.
Each copy then started on 2 cores with an AOT cache, 3 million keys and a warm page cache. The builds alternated, on a shared machine with a load average of 40 to 65 on 32 cores.
The network passed `audit`.

| Build; copy written by | Blocks replayed | Port open, s | Replay and indexes complete, s | CPU s until then |
|---|---|---|---|---|
| Old; old | 268 to 1,440 | 1.6; 1.9; 1.7; 1.8; 2.0; 1.6 | 5.0; 5.3; 3.9; 5.2; 5.7; 3.7 | 7.3 to 11.0 |
| New; old | The same | 1.3; 1.5; 1.5; 1.4; 1.2; 1.2 | 5.8; 5.9; 4.4; 4.9; 4.7; 3.8 | 7.2 to 11.6 |
| New; new | 68 to 283 | 1.3; 1.2; 1.3; 1.3; 1.2; 1.0 | 3.0; 2.6; 2.4; 2.7; 2.7; 2.3 | 4.4 to 5.5 |

The second row isolates the changes of the start itself. The port opens 0.5 s earlier, and **skipping the endorsements shows no gain**: this network has three
members, and the new build also flushes during a long replay. The reference setup verifies 1,030 roots a second, about 7% of a core, and a network of 240 members
twice as many. The gain there is an estimate. The rest is the earlier flushes, which were not timed one by one.

Their cost at 12,000 tx/s was not measured. By reading, it is one more level of merges for each structure, and up to four more runs in the state.

## The compiler

About half of a restarted peer's CPU time in its first 20 s is compilation: 2,532 methods in C2, of which the largest takes 0.7 s of 16.
One peer of three was killed and restarted under 4,000 tx/s, on 2 cores of the same machine, before the changes above.

| Options | Compilers' CPU s in the 20 s after `ready` | Endorsement in the last 4 s of those, CPU s |
|---|---|---|
| Default | 11.8; 13.6; 11.8; 12.3; 12.7 | 0.6 to 0.7 |
| Method profiles from 30 s of training in the AOT cache | 17.0; 17.4 | 0.7; 0.9 |
| and `AOTCompileEagerly` | 18.3; 17.4 | 1.0; 0.8 |
| `MaxInlineLevel=8` | 12.2; 10.9 | 0.6; 0.6 |
| Three times the thresholds for C2 | 10.6; 8.3 | 0.8; 0.7 |
| `FreqInlineSize=150` | 10.5; 10.1 | 0.6; 0.7 |
| `FreqInlineSize=50`, `InlineSmallCode=500` | 8.2 | 0.7 |
| C1 only | 1.2 | 1.6 |

I expected profiles to pay once live traffic counts too, and not only [the replay](warm-up.md#aot-cache). They made it worse. The other options save a few seconds once,
and risk warm throughput, which is the missed target. None was adopted.

## Not examined

The peer that [needed 92 s](reference-runs-0.4.md#the-upgrade-at-peak-a-miss) in the upgrade had stopped cleanly, so these changes would not have helped it. Its cause is unknown.
One-core peers were not timed again.
