# Budgets per member

## Problem

Commit 1733ee2 had a separate limit for connections, calls, partial requests, sessions, queue cost and
cached keys, each per organization or per stream. Their product did not fit the heap, and responses,
idle sockets and the real cost of a request had none. One member could crash every other member's peer
in 30 s by not reading responses, and eight slow queries raised a deposit's latency from 28 ms to 5 s.

## Options

These were compared on paper only.

| Rule | Why not |
|---|---|
| A fixed equal share | With 64 organizations a share is smaller than one block, and the busiest organization sends 30% of the load. |
| Refuse above a dynamic threshold | Unread responses are never released, so each further hog halves what is left. And a response that is already computed cannot be refused. |
| Use anything free, and evict from the largest holder (chosen) | It closes a whole connection, but only when the total is exhausted, and only of an account above an equal share. |

One class, `Budget`, then serves handshakes, connections, memory, queued requests and caches. Time
cannot be taken back, so it is a token bucket that is charged after the work.

## What was not obvious

- gRPC does not tell how much of a response is unsent: "ready" means below 512 KiB per stream. A handler
  at the tail of Netty's pipeline sees each frame and its promise.
- Closing a channel through gRPC waits for those frames. The eviction closes the socket below TLS.
- Cost estimated from the item count was the cause of the slow-query fault. The queue now orders by measured
  time, and refuses by the age of an organization's oldest request. That needs no estimate, and so no
  exception for a cold JVM.
- Netty 4.2.17, inside the newest `grpc-netty-shaded`, precedes the HTTP/2 fixes of 4.2.18
  ([apache/pulsar#26514](https://github.com/apache/pulsar/pull/26514)), so the transport uses `grpc-netty` with 4.2.21.

## Under a faulty member

`PIN=1 tools/bench/scripts/run-faulty-member 5000` at commit d809a8f5, on an otherwise idle 32-core AMD EPYC VM.
All behaviors hit three peers and three orderers of two cores each. No unaffected operation was refused,
but their p99 rose from 79, 71 and 71 ms to 379, 245 and 237 ms. The aim was at most 50% more.

In one run on the reference setup, the p99 per second of two organizations on other load hosts rose from
330 and 410 ms to mostly 380 to 500, and at worst 716. The member's own host limited it, and the
generator that was examined on that host saw seconds of 4 s and refusals.

One read of 256 KiB can hold 25,000 small requests, so a connection now yields the event loop after a
millisecond. That was not timed by itself. On a busy machine, idle sockets and handshakes then had the
largest effect. Accepting and closing a socket, writing responses and garbage collection are charged to nobody.

## Recompilation

On the reference setup the member raised the p99 from 346 to 655 ms. The first guess blamed the peers. But the added
time was in the commit stage, and orderers spent up to 40% of a core in the JIT compiler, against 6%. C2 omits
branches that it has never seen taken. The first full socket buffer, large message or failed proposal therefore
deoptimizes Netty's, gRPC's and the validator's busiest methods, on all nodes at once.

Nodes pinned to two cores of a shared machine, 3,000 tx/s, 19 s of the member, one run each. Other work made the latencies useless.

| Each row adds | Deoptimizations: orderer | Peer | C2, % of a core: orderers | Peers |
|---|---|---|---|---|
| Start | 90 | 269 | 18 to 25 | 38 to 41 |
| C2 at idle priority; uncommon traffic in the warm-up; less inlining on orderers | 38 | 110 | 10 to 13 | 18 to 22 |
| No speculation (trap limits of 0); the member had less CPU | 1 | 21 | 5 to 7 | 13 to 15 |

With the second row, the reference setup went from 311 to 517 ms in one run: 66% more, instead of 89%. The idle
priority was not measured by itself. Unlike the [fixed nice value](one-core-peers.md#the-compiler-and-the-scheduler), it ends when
the machine has no idle time.

Three clusters then ran side by side at 12,000 tx/s, each on 10 cores of an otherwise idle VM, three times. All had
the idle priority, and too little CPU to finish the warm-up, which then had a fixed length.

| Each row adds | p99 before, ms | With the member | A peer's validation before, % of a core | An orderer, without JIT |
|---|---|---|---|---|
| Steady warm-up load | 120; 82; 78 | 229; 159; 164 | 13.5; 10.9; 10.3 | 58; 51; 45 |
| Uncommon traffic | 156; 86; 78 | 226; 256; 225 | 12.4; 11.3; 10.5 | 57; 52; 43 |
| No speculation | 187; 82; 85 | 195; 146; 235 | 14.0; 12.1; 11.5 | 61; 46; 44 |

This shows no gain in latency, and uncommon traffic was worse in two runs; the warm-up
[now waits for the compiler](warm-up.md#when-it-ends). It does show the costs. Without speculation validation is a tenth
slower, so only orderers, which have CPU to spare, run that way.

Starting a flight recording in a running JVM redefines classes, which itself causes recompilation.

## Bursts of bytes

In the run with 517 ms, the two worst seconds had 626 and 641 ms, and their mean commit stage took 110 ms longer. In
those 10 s, one lane ordered 17 MB more than usual: the member had submitted its identity records of 250 KB at once. The ledger
quota allows 32 MB in a burst, and every later block waits for those bytes at each relay.

| Design | Result |
|---|---|
| A smaller quota or burst | Not built. A correct member needs both at a step to peak load. |
| Pace the bytes above 32 KiB per transaction at 1 MiB/s per orderer (chosen) | Such a burst takes 12 s. A member can still use its whole quota with smaller transactions. |
| A node's new block stream replaces its old one (chosen) | One peer drew 5 to 10 MB/s from every node on 16 or 32 streams. One stream that is read can still get 40 MiB/s. |
| Charge failed proposals several times | Not built. Valid proposals that are never submitted evade it, and the endorsement stages added only 12 ms. |
| `TCP_DEFER_ACCEPT` | Not built. Accepting took a sixth of an orderer's event-loop time on one machine, but one byte evades it. |

Neither chosen design was timed by itself. With both, `PIN=1 tools/bench/scripts/run-faulty-member 5000` went from
102, 72 and 69 ms to 458, 216 and 192, which is no clear gain; the host withheld CPU time in the first run. There the
member has 16 cores for 6 nodes, which run without the warm-up and the idle priority.

## Large query results beside transactions

One gateway served 20 deposits a second and three bursts of 32 queries with results of 16 MB. These are
the worst p99 of deposits per 10 s, on a shared 32-core machine with a load average of 50 to 100.

| Design | p99 in ms, per run |
|---|---|
| One session | 6,886 once, otherwise 1,555 to 2,496 |
| Queries have their own connection, scores and breakers | 783, 4,151, 317 |
| Also, the gateway encodes large results off the SDK's event loop | 539, 640, 2,035 |

Head-of-line blocking was the guess. A trace showed more: the peer closed the shared session 19 times in
30 s because 32 MiB of responses were queued, and each time up to 41 open requests failed. It still closes
the query session that way, and 22 to 37 of the 96 queries get status 503, against 31 before. The cause of the
2,035 ms is unknown; the heap and the transport's threads are still shared.
