# What the fixes after 0.2.0 cost

`tools/bench/scripts/run-short trickle-bft trickle-raft capacity:62000` ran on one virtual machine with 32 AMD EPYC cores,
three times for each commit, alternately. Each cluster has 4 organizations with one peer each. Every run passed the audit.

| Case | Figure | 0.2.0, 0e797012 | 9eb42b87 |
|---|---|---|---|
| 10 tx/s, `bft` | p50, ms | 30; 37; 44 | 29; 35; 33 |
| | p99, ms | 73; 93; 170 | 61; 71; 66 |
| 10 tx/s, `raft` | p50, ms | 31; 39; 44 | 32; 35; 34 |
| | p99, ms | 58; 126; 175 | 61; 72; 61 |
| About 62,000 tx/s, `bft` | Committed tx/s | 60,783; 62,010; 59,813 | 62,010; 62,010; 62,010 |
| | p99 of admitted operations, ms | 765; 425; 840 | 278; 290; 252 |
| | Peer CPU, µs per transaction | 25; 28; 32 | 23; 27; 26 |
| | Ledger bytes per transaction | 190; 190; 189 | 189; 189; 189 |
| All | Wait of the virtual cores, s | 8; 15; 25 | 14; 9; 3 |

No cost shows on these paths. Nor is this evidence of a gain: the host was more contended in two runs of 0.2.0.

The later fixes add a second fsync to [each sync of a log](bugs/damage-passes-as-torn-tail.md). The same method, with four runs each:

| Case | Figure | 0.2.0, 0e797012 | e4965260 |
|---|---|---|---|
| 10 tx/s, `bft` | p50, ms | 32; 28; 30; 31 | 34; 31; 42; 225 |
| | p99, ms | 104; 59; 57; 76 | 76; 88; 89; 1,081 |
| 10 tx/s, `raft` | p50, ms | 32; 29; 30; 33 | 33; 30; 41; 194 |
| | p99, ms | 132; 55; 56; 63 | 63; 63; 75; 826 |
| About 62,000 tx/s, `bft` | Committed tx/s | 60,840; 62,010; 62,010; 62,010 | 62,010; 62,010; 62,010; 31,677 |
| | p99 of admitted operations, ms | 745; 188; 193; 193 | 376; 201; 435; 2,086 |
| | Peer CPU, µs per transaction | 30; 23; 23; 23 | 25; 23; 29; 53 |
| All | Wait of the virtual cores, s | 34; 2; 3; 7 | 5; 1; 8; 770 |

The idle p50 is higher in every pair: by 1 to 3 ms in two, and by 11 ms in the third. In the last run the host
withheld the cores for 770 s, so that run says little about the code.

A `bft` header then got [a quorum of signatures](bugs/liars-of-a-later-set-sign-headers.md), and every peer
[monitors the invariants](bugs/forged-shortfall-shows-late.md). The same method, with four runs each:

| Case | Figure | 0.2.0, 0e797012 | 7d32df56 |
|---|---|---|---|
| 10 tx/s, `bft` | p50, ms | 31; 37; 34; 31 | 40; 42; 38; 35 |
| | p99, ms | 71; 128; 77; 63 | 75; 132; 78; 67 |
| | Ledger bytes per transaction | 810; 806; 807; 805 | 870; 875; 877; 880 |
| 10 tx/s, `raft` | p50, ms | 32; 37; 34; 30 | 38; 38; 36; 33 |
| | p99, ms | 64; 75; 66; 78 | 93; 167; 57; 70 |
| About 62,000 tx/s, `bft` | Committed tx/s | 59,855; 62,010; 62,010; 62,010 | 62,010; 57,709; 62,010; 62,010 |
| | p99 of admitted operations, ms | 975; 320; 232; 182 | 595; 687; 236; 258 |
| | Peer CPU, µs per transaction | 26; 28; 25; 23 | 30; 34; 27; 27 |
| All | Wait of the virtual cores, s | 1; 19; 10; 2 | 7; 28; 1; 1 |

In every pair, the idle p50 is higher, by 4 to 9 ms under `bft` and 2 to 6 ms under `raft`, and a peer takes 2 to 6 µs
more per transaction. Each commit refused operations in one run. The changes were not measured one by one.

The transport then changed [its allocator](bugs/stalled-event-loops-exceed-the-budget.md), and `settle_trade` began to name its goods.
The same method, with three runs each:

| Case | Figure | 0.2.0, 0e797012 | b1bc57aa |
|---|---|---|---|
| 10 tx/s, `bft` | p50, ms | 45; 30; 28 | 35; 31; 31 |
| | p99, ms | 176; 65; 59 | 67; 70; 71 |
| 10 tx/s, `raft` | p50, ms | 44; 32; 29 | 33; 29; 31 |
| | p99, ms | 167; 65; 66 | 59; 56; 54 |
| About 62,000 tx/s, `bft` | Committed tx/s | 56,845; 62,010; 62,010 | 62,010; 62,010; 62,010 |
| | p99 of admitted operations, ms | 880; 264; 179 | 349; 190; 199 |
| | Peer CPU, µs per transaction | 33; 25; 22 | 29; 25; 25 |
| | Ledger bytes per transaction | 191; 189; 189 | 196; 196; 196 |
| All | Wait of the virtual cores, s | 75; 8; 3 | 5; 1; 3 |

The host was contended in the first run of 0.2.0. In the last pair, with equal waits, the idle p50 is 2 to 3 ms higher and a peer takes 3 µs more.

The last changes on the main path are in 3022c84c. The same method, with three runs each:

| Case | Figure | 0.2.0, 0e797012 | 3022c84c |
|---|---|---|---|
| 10 tx/s, `bft` | p50, ms | 40; 33; 27 | 40; 35; 39 |
| | p99, ms | 352; 73; 60 | 210; 89; 78 |
| 10 tx/s, `raft` | p50, ms | 41; 34; 27 | 38; 32; 35 |
| | p99, ms | 140; 63; 59 | 85; 60; 59 |
| About 62,000 tx/s, `bft` | Committed tx/s | 54,269; 62,010; 62,010 | 54,311; 62,010; 62,010 |
| | p99 of admitted operations, ms | 1,183; 254; 173 | 779; 273; 513 |
| | Peer CPU, µs per transaction | 35; 25; 22 | 36; 27; 32 |
| All | Wall time with starts and audits, s | 99; 93; 93 | 112; 111; 112 |
| | Wait of the virtual cores, s | 99; 6; 1 | 13; 4; 5 |

In the second pair, with similar waits, the idle p50 of `bft` is 3 ms higher and a peer takes 2 µs more. In the worst pair, these are 11 ms and 10 µs.
Both commits refused 12% of the operations in the first pair. The longer wall time was not examined; the audit now compares more.

Not measured: the gateway, reports, installed contracts, rejections, a single orderer, and separate machines.
Each `bug-*.md` states what its fix costs in availability, formats and protocols.
