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

Not measured: the gateway, reports, installed contracts, rejections, a single orderer, and separate machines.
Each `bug-*.md` states what its fix costs in availability, formats and protocols.
