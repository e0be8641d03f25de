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
