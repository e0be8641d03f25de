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
