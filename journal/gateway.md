# The gateway

## Problem

Members need an HTTP API that is as safe to repeat as the SDK, and one gateway on 2 cores must carry
5,000 tx/s. A commit takes 100 to 300 ms, so thousands of requests are open at a time.

## Decisions

| Question | Choice | Not chosen |
|---|---|---|
| Waiting for a commit | One virtual thread per request. | Asynchronous handlers. Not built, because the simple form met the target. |
| Idempotency | The ledger's reference. A replay reads the first transaction from its block, compares the arguments and returns its result. | A table in the gateway: a crash or a second gateway would miss it. Passing on `AlreadyCommitted` unchecked: a reused key would report success for an operation that never ran. |
| Tokens | One file with a hash each, and one `stat` per request, so a revocation is immediate. | Signed tokens, which need a revocation list anyway. |
| Types in the OpenAPI document | Functions and parameters from the ledger's definitions; descriptions and result schemas from a file in the contract's JAR, which a test compares with the contract. | Types in the ledger: rewording a hint would need a configuration update. |
| The network's throughput | Counted from an event stream, only for 120 s after someone asked. | Other members' monitoring ports, which are not reachable in a real network. |

## Measurements

`clients/gateway/benchmark/run 30-31 0-27`: 4 peers and 4 `bft` orderers, and `wrk` with 2,048 connections in
a closed loop, over plain HTTP. Every request is an `issue_receipt` with an `Idempotency-Key`, all on
one balance. The machine has 32 virtual AMD EPYC cores. The gateway had two to itself; the nodes
shared the others with unrelated builds and tests. Each row is one process: 40 s of warm-up, then
three runs of 15 s.

| Gateway | Warm-up tx/s | tx/s | p50 ms | p99 ms | CPU µs/tx |
|---|---|---|---|---|---|
| Default buffers | 7,072 | 10,365; 10,709; 12,253 | 191; 181; 159 | 339; 326; 303 | 166; 171; 148 |
| Pooled and smaller buffers (kept) | 9,214 | 12,491; 13,685; 11,979 | 155; 143; 158 | 276; 245; 442 | 143; 131; 146 |

No request failed. The final balance of the second row counted 951,990 commits, against 943,800
answers plus at most 8,192 requests that were open when `wrk` stopped.

A profile showed half of all allocation in two places: Jackson pools its buffers per thread, which
is useless with a virtual thread per request, and Javalin copies each response through a new 32 KiB
array. The two were changed together, the rows were not alternated, and their ranges overlap, so the
gain of about 15% is an indication only.

## What failed

The first measurement pinned the gateway to two cores that other programs also used, at a load
average near 160. It gave 1,744, 2,208 and 2,453 tx/s: the gateway got about one core, and in a
repetition the JIT compilers took 40% of that. It said nothing about the design.

A cold gateway is slow on its own cores too. With 2,048 connections from the first second, the
warm-up's p99 is above 4 s.

## A suspected regression

A later build carried 8,501; 10,800; 11,620 tx/s. Run at the same time as the build of the table above,
on shared cores, it took 181; 134; 127 µs per transaction with a profiler on, against 140; 120; 110 without,
and 314 against 303 in the unprofiled warm-up. Both still got cheaper from period to period: the JIT
compilers take about 22 CPU-seconds, part of them after the 40 s of warm-up. That is the largest item of
such a run. The rest is flat: socket calls have 20% of the Java samples, signing 9%, and Jetty's buffer pool 5%.

Gateways with different JVM options ran at the same time against one audited cluster, with 2,048
connections and 2 visible processors each, at load averages of 55 to 105. CPU µs per transaction; the
values of one position are from one run.

| Options | First 40 s | Next 20 s | Last 20 s | Compilers, CPU-s |
|---|---|---|---|---|
| None | 653; 410; 242; 313 | 247; 146; 140; 144 | 155; 126; 138; 131 | 25; 23; 21; 24 |
| `InlineSmallCode=1000` | 543 | 181 | 144 | 17 |
| That and huge pages (kept) | -; 387; 214; 257 | -; 134; 131; 129 | -; 121; 133; 128 | -; 18; 18; 19 |
| Those and the parallel collector | -; 342; 197 | -; 135; 124 | -; 114; 129 | -; 19; 17 |

In the first run, 1 to 3% of the warm-up's requests got an error status. The parallel collector saves
another 4%, but its median pause was 66; 146; 120 ms against 43; 64; 71 under G1, and its longest 612 ms
against 252, so G1 stays. In those three runs the G1 gateway was the earlier build, with 134; 142; 163 µs in the
last period against 126; 131; 129. A regression of up to about 15% is not excluded; the rate on two idle
cores was not measured again.

## Latency against the SDK

On separate machines, a run through gateways had a median of 297 ms, and the following run through the SDK 255 ms.
The guess was a cost of the gateway or of the generator's HTTP client. But the first run also had the reads and a
cold cluster: the orderers spent 15 to 31% of a core compiling, against 3% in the second. Gateways with 50 to 75 tx/s
had a p99 of 410 to 468 ms, and that with 2,800 tx/s 521 ms.

The comparison was repeated at `71bdab45` on one idle machine, alternately, each run on a new cluster of four organizations.
One organization sent 2,700 tx/s and 1,400 reads/s for 15 s, with the generator and its gateway on two cores. A block
timeout of 400 ms kept as many requests open as a wide-area network does.

| | Median, ms | p99, ms | p99 of reads, ms |
|---|---|---|---|
| SDK | 297; 267; 268 | 528; 469; 466 | 53; 21; 10 |
| Gateway | 283; 284; 267 | 477; 475; 466 | 35; 33; 25 |

The ranges overlap, and the middle runs differ by 15 ms in the median and 6 ms in the p99. In one run of 1,500 tx/s on a
shared machine, the generator's mean exceeded that of the gateway's own `commit_seconds` by 2.4 ms. The request path
was therefore left as it is. Not tried: an HTTP/2 client in the generator, whose JDK client took 0.2 cores in that run.

`bench --via gateway` took 19 s to exit, because each of its 72 tokens was revoked with its own wait of 250 ms.
With one wait it takes 1 s. Its start, 34 to 41 s on two cores, is mostly the gateway's warm-up.
