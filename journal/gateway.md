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

`gateway/benchmark/run 30-31 0-27`: 4 peers and 4 `bft` orderers, and `wrk` with 2,048 connections in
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
