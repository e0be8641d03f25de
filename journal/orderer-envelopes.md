# Envelopes, windows, pipelining and lanes in the orderer

## Problem

On the reference setup an orderer's host was 150% of 200% busy at 30,000 tx/s. An isolated message costs
110 to 150 µs at each end there, and an orderer sent and received about 1,400 a second, almost
regardless of the load.

## Each change by itself

In simulated time, with `WideAreaCluster` and temporary patches: 7 `bft` orderers at four sites, 1 Gbit/s,
306 bytes per transaction on the wire, bundles of 20, and lanes with 40, 15, 15, 10, 10, 5 and 5% of the
load. Computing takes no time. Latency runs from admission to the final block at the farthest orderer.
Each cell is one run of 6 s, and gives envelopes a second per orderer, then p50 / p99 in ms.

| Change | 12,000 tx/s | 30,000 tx/s |
|---|---|---|
| None | 1,308; 152 / 182 | 1,438; 153 / 189 |
| Certificates for followers wait for the next message | 1,136; 152 / 182 | 1,232; 153 / 189 |
| A batch leaves with a vote, at 75 to 125% of the window | 1,153; 149 / 181 | 1,187; 150 / 189 |
| The same at 75 to 100% (dropped) | 1,292; 151 / 182 | |
| Window and block timeout grow above 15,000 tx/s | 1,308; 152 / 182 | 835; 175 / 221 |
| All three | 1,003; 149 / 181 | 629; 179 / 233 |

At 10 tx/s the latency is 132 / 159 with and without them. A minimum interval between a link's
envelopes was rejected on paper, since each of six hops would wait for it.

## With real processes

The setup of [flooding lanes](flooding-lanes.md), before the faults: three alternating runs, with 10 s
at 27,000 tx/s and 6 s at 12,000. `raft` was not measured.

| Per orderer | Before | After |
|---|---|---|
| CPU at 12,000, % of a core | 60; 61; 63 | 52; 53; 52 |
| CPU at 27,000 | 69; 68; 72 | 47; 49; 47 |
| Envelopes a second at 12,000 | 1,443; 1,490; 1,462 | 1,102; 1,098; 1,099 |
| Envelopes at 27,000 | 1,357; 1,411; 1,206 | 659; 663; 666 |
| Verifications at 27,000 | 1,774; 1,853; 1,715 | 1,017; 1,019; 1,016 |
| Payload fsyncs at 27,000 | 229; 251; 182 | 133; 137; 130 |
| End-to-end p99 of the median second at 12,000, ms | 125; 122; 128 | 134; 130; 131 (worse) |
| The same at 27,000 | 173; 157; 232 | 217; 225; 215 (worse) |

## What the parts of the design gain

The same simulation at 12,000 tx/s, without the three changes. The defaults are in bold.

| Batching window, ms | 0 | 5 | 10 | **20** | 40 | 80 |
|---|---|---|---|---|---|---|
| Batches a second, each with 5 verifications | 573 | 493 | 395 | 274 | 163 | 86 |
| Envelopes | 1,814 | 1,740 | 1,556 | 1,308 | 1,066 | 904 |
| p50 / p99 | 143 / 177 | 144 / 178 | 146 / 178 | 152 / 182 | 161 / 198 | 183 / 237 |

| Block timeout, ms | 0 | 10 | **25** | 50 | 100 |
|---|---|---|---|---|---|
| Envelopes | 2,891 | 2,152 | 1,308 | 1,046 | 889 |
| p50 / p99 | 142 / 172 | 146 / 176 | 152 / 182 | 162 / 202 | 185 / 248 |

| Proposals in flight | 1 | 2 | 4 | **16** |
|---|---|---|---|---|
| Envelopes | 1,023 | 1,314 | 1,308 | 1,308 |
| p50 / p99 | 164 / 206 | 154 / 195 | 152 / 182 | 152 / 182 |

Pipelining gains 24 ms of p99 and no throughput: one proposal at a time also orders 60,000 tx/s, since a
decision can hold several blocks.

| p50 / p99 at tx/s | 12,000 | 30,000 | 60,000 |
|---|---|---|---|
| **Seven lanes** | 152 / 182 | 153 / 189 | 155 / 189 |
| All bundles enter at the leader | 126 / 140 | 130 / 143 | 136 / 417 |

The second row omits the clients' way to the leader, up to 25 ms, and its leader is at a central site.
So lanes gain no latency. They spread the egress: at 60,000 tx/s the leader alone sends 110 MB/s, 88% of
its link, and was still draining the backlog of the start, while the busiest of seven lanes sends 44 MB/s.

## Orderers alone at 100,000 tx/s

`ordering/consensus-tests/run-benchmark bft 100000 14 6 6 -Dbenchmark.pinCores=true`, three alternating runs on a 32-core
AMD EPYC virtual machine whose host was contended. The JIT compilers were probably still busy, so these are not
steady-state costs. The second column has all changes together: the allocator, blocks of 8,000, markers and
[early batches](batch-availability.md). They were not measured one by one.

| | 1733ee2 | 6da5b1c9 |
|---|---|---|
| Bundles refused in the first 14 s, of 19,600 | 5,851; 2,355; 1,962 | 363; 2,750; 352 |
| CPU in the next 6 s, % of a core | 137; 157; 159 | 93; 156; 84 |
| p99 in those 6 s, none refused, ms | 246; 518; 232 | 213; 682; 129 |
| Cold processes at 12,000 tx/s: p99 of seconds 2 to 4, ms | 455; 1,918; 1,534 | 1,400; 1,321; 530 |

The ranges overlap, and the cold start is no better. Every run reached its time limit before the restarted orderer
was back, so catch-up at this rate is not measured.

A profile on a shared machine, before early batches, was flat. Of the Java threads' samples, signature checks had
14% (two thirds of them for certificates), TLS 8%, socket calls 9%, hashing 6%, log writes 6% and fsync 3%. Copies were
spread over gRPC's buffers, at under 3% each, and were left alone. Early batches remove the certificates' share.
