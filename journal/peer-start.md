# A peer's start after a crash

## Problem

After a power loss on the reference setup (14fc5bac, `bft`, two orderers absent), the orderers' markers confirmed their disks only 12.9 to 14.4 s after
the start, although the orderers listened after 2.5 to 3.6 s. The 56 peers' logs show why:

| Seconds from the start | Fastest | Typical | Slowest |
|---|---|---|---|
| The ledger is at its savepoint, and the replay begins | 1.4 | 2.6 | 6.1 |
| The port opens | 3.3 | 6 | 14.0 |

An orderer waits for all peers' heads, or for 5 s after its markers, so the slowest replay delayed the whole network. Neither the markers nor the
head depend on the replay.

## Options

| Option | Result |
|---|---|
| Serve the markers before the ledger opens | Rejected. It is a second earlier, but nothing has checked yet that `data/` belongs to this network and that no restore is unfinished. |
| A temporary server, replaced after the replay | Rejected. It would drop the orderers' connections just as they begin to vote. |
| One server whose services are replaced | Chosen. It opens once the savepoint matches the log, and answers other methods with `UNAVAILABLE`, since `UNIMPLEMENTED` means an older release. |
| Serve other peers early too | Not built. A replaying peer would count as ahead, and then be unable to stream. |

Two traps showed only on reading the callers. An orderer asks once for the update behind a head that is a configuration block, so the port stays
closed if the replay includes an update. And stopping the early block reader interrupts it, which closes the log's file channel, so it lives as long as the ledger.

## One core

A killed one-core peer should be ready within 45 s at 12,000 tx/s. `DeliveryForecast` now charges a restart with the replay since a random
flush, and with the CPU time that [a cold start](warm-up.md#aot-cache) took beyond warm validation: 14 s, or 11.5 s with the AOT cache. Nothing was fitted to the ready times.

| Ready after, s; old design, seed 1 | Measured | Model |
|---|---|---|
| 247 machines | 29 to 76 | 25 to 81 |
| 967 machines | 35 to 151, and 2 of 50 later | 23 to 127, and 4 of 61 later |

These are simulated, at f539168c: 240 organizations, speed 0.88, seed 1, `CONFIDENTIAL=1`. Each row changes one thing.

| Design | Median, s | Of 61, ready within 45 s | Operations' p99, ms |
|---|---|---|---|
| As built | 57 | 17 | 867 |
| Root windows 50% longer | 49 | 22 | 911 |
| A root costs half as much to verify | 47 | 25 | 823 |
| A cold start of 6 s | 41 | 37 | 867 |
| A cold start that costs nothing | 25 | 48 | 868 |

**The target is missed, and no faster start reaches it.** A peer validates its backlog with the share of its core that live blocks leave, so
each CPU second costs about 2.8 s at the median, and far more on the slowest machines. Those would have to take their organization's results instead of validating,
or have a second core. None of these rows was built: the first trades latency, the second needs another Ed25519 implementation on the path that decides validity,
and the last two need cached machine code, which JDK 25 lacks. Method profiles in the cache had already gained nothing.

The warm-up starts only after a peer has caught up, and the history already pauses above 55% of the cores. The check of the state's files takes 7 to 9% of a core
on 40 million keys; deferring it was not tried, since those peers had half a core idle.
