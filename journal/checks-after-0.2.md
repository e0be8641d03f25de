# Checks of the fixes after 0.2.0 on real processes

Models ran these on one busy machine of 32 cores. Each row holds for its commit only.

| Commit | Check | Result |
|---|---|---|
| dfa56144 | The testers' 114 scripts for the bugs of 0.2.0 | None showed its fault. Two failed in their setup: one passed at 3cbe5d7b, and the other is replaced below. |
| 3cbe5d7b | The four scripts that take a plugin, under both; the two races, ten times each | Passed |
| 7b7ecb39 | The harvest workload on 14 organizations with one peer each and 7 orderers: 400,000 keys, 600 tx/s for 120 s | `bft` committed 71,928 of 71,928. `raft` committed 71,495 and refused 433. Both passed `audit --history`. |
| d24a65ca | An independent checker of recorded histories, with faults under load, under both plugins | 27 checks, no violation |
| fd187692 | That checker with 30 checks and more kinds of fault: four runs, 35,000 transactions | Two passed. In two, valid admin tokens got 403 for seconds after a key rotation. |
| fd187692 | Upgrades with installed contracts, full disks and an absent archive; the demo from the archive | Passed, except for three bugs with old backups |
| 7d32df56 | Upgrades of networks of 0.1.0 and 0.2.0 by the changelog | Passed |
| 6a0727a1 | The checker with 11 more checks, among them policies, revocations and imports, and with partitions and wrong clocks: five runs | Four passed. One with two lying orderers failed through two errors of the checker. |
| 3022c84c | The 114 scripts | 113 passed, as did the replacement of the other. Two scripts for the detection of a fork no longer cause one, and so show little. |
| e904bb37 | The checker's 41 checks: four runs, and two repeats | No lost data and no wrong answer. A `raft` run and a `bft` run with two liars passed. Two runs aborted at a load average of 229, where an update took 145 s. Repeated once with less load, one passed; the other failed one check, which took an import's timeouts for a rejection. |
| e904bb37 | Upgrades of networks and backups of 0.1.0 and 0.2.0; the README's commands; the demo from the archive | Passed. The upgrade steps for loans, credits and pledges were not run. |

## Replaced checks

A model that had not written the replacement reviewed each.

- The script for a snapshot that keeps forked blocks made its fork by restoring the orderers, which no longer forks. Its replacement
  restores all nodes. It shows the fault on 0.2.0, and not on the fixed code.
- The history checker knew neither `CONFIGURATION_CHANGED` nor `REFERENCE_CONTENDED` as a verdict, and its `settle_trade` named no goods.
  It now counts both flags, passes the unit, commodity, grade and site, and checks them in its model.

## A read that `BenchmarkTest` missed

At a load average above 100, one of its 122 reads through a gateway had no answer, and the reason was not kept. A similar run on cold peers at such
a load refused 35 of 4,884 reads, because a peer's queue had waited over 0.5 s; the next seven runs refused none. That refusal is
[intended](../docs/reference/endorsement.md#queues-and-budgets), and the likely cause. The test still requires every answer, and now prints the reasons.
