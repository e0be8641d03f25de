# Checks before release 0.5.0

Testers, which are models and wrote none of the code, ran real processes on one machine of 32 cores, at load averages of 50 to 200. So nothing here is a benchmark.
Their scripts and checkers are not in the repository.

## Recorded runs at da637cb4

| Part | What ran | Result |
|---|---|---|
| Clients and authority | Five runs through two gateways, under both plugins, one with an upgrade from 0.4.0: 65,507 calls, 312 withdrawals of authority and 71 faults | No violation under rules version 5. Targeted cases found three bugs. |
| Reports, events and the replica | Two runs of 19,491 commits in all, under `raft` with one orderer. They had kills, snapshots, offline blocks, upgrades of an installed contract, EIO, full disks and a shortage of descriptors. | 3,640 reads, 60 streams and 249 states of the replica equalled an independent replay. Targeted cases found four bugs. |
| Restores and upgrades | A rolling upgrade under each plugin with faults; 6 random restores of mixed ages across changes of peers, orderers, members and TLS roots; 15 other restores | No node was ready below a confirmed height. Targeted cases found three bugs, two of them forks. |
| A faulty member | `bft` with two peers in each member: 450 odd transactions, and 3,000 contended operations with kills and pauses | The model and the audit agreed. Targeted cases found a crash and two hangs. |

Three further testers then tried the fixes. They found three mistakes in them, which are fixed, and three cases that stay open: [slow receivers](bugs/burst-on-a-slow-orderer-link.md),
[a peer that returns with a discarded chain](bugs/peers-adopt-a-discarded-chain.md), and uncovered payments that time out on busy machines without any pause.

No tester has tried the last two small fixes, of an event filter's IDs and of a transaction's timeout, or the collector's limit of memory.

## The promise check

It passed at 85597448 under `bft` and under `raft`, one run each with the seed 4107. It has not run since, nor with an upgrade or a liar.

## Reproductions of earlier bugs

| Commit | Scripts | Result |
|---|---|---|
| da637cb4 | 146: the 124 older ones, and those for deployment, outside services, upgrades and members' work | [None showed its fault](changed-tests-0.5.md#the-reproductions-at-da637cb4). |
| 402ccf56 | The 47 for ordering, money, members, reads, grain, access, references and storage | All passed. |
| 4141a5d0 | 46: ordering, both plugins' older ones, access, upgrades, references and storage | All passed. |

The seven that measure time under load were not run, since no cores were idle.
