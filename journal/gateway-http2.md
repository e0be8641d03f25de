# A gateway without a thread or a connection per transaction

## Problem

One gateway on 2 cores must carry 20,000 tx/s with TLS, and should carry 40,000: 100 and 50 µs of CPU
each, the SDK included. [The first gateway](gateway.md) took 130 to 145 µs without TLS, and needed a
connection and a virtual thread for every open transaction.

## Decisions

| Question | Choice | Not chosen |
|---|---|---|
| Server | Netty. The process already runs its HTTP/2 codec and BoringSSL for gRPC, so that code is compiled once. | Jetty's HTTP/2 under Javalin. Not built: it keeps the servlet layer and the JDK's TLS, and adds a second HTTP/2 stack. |
| HTTP/2 | A frame listener. | A Netty channel per stream. Not measured. |
| Completions | On the SDK's loop, into a queue that the HTTP loop drains at most once a millisecond. An idle gateway writes at once. | A virtual thread and a wake-up each. |
| Batches | A JSON array in, one line per item out, each with its own token. | One response at the end, which gives every item the latency of the slowest. One token per batch, which would split a batch by signer. |
| Revoked tokens | The gateway trusts a check for 250 ms, and `token revoke` waits that long. | A `stat` per call, which is 1,000 per batch. |
| `conflict` | 503. | 409. With the text "not settled" it still failed the reproduction: a repeat that times out behind its own earlier attempt got the status that callers know as "not applied". |

## Measurements

`clients/gateway/benchmark/run 30-31 0-29 batch:18 batch:8 http2:8 http2:8` runs one gateway on 2 cores with TLS,
and keeps 16,000 transactions open. This is one audited run on 32 virtual AMD EPYC cores, which unrelated
work shared at a load average above 45.

| Period | tx/s | CPU µs each | Latency, ms |
|---|---|---|---|
| Batches of 100 receipts, first 18 s | 21,960 | 72 | p99 4,310 |
| The next 8 s | 39,079 | 31 | p99 577 |
| One deposit per HTTP/2 request, twice 8 s | 48,808; 50,912 | 37; 34 | slowest 1,030; 730 |

With 8,000 open, the same build carried about 25,000 tx/s and used little more than one core.

The steps by themselves were measured only on the shared machine, at load averages of 18 to 65, once each:

| Build | Batches, µs per transaction | HTTP/2, µs |
|---|---|---|
| Netty, with a signature per proposal | 61 | 66; 59 |
| And the SDK's session keys and state machine | 39 | 47; 37 |

Signing was 39% of the first profile. The second is flat: the HTTP loop has 48% of the Java samples, the
SDK's loop 42% and gRPC 9%, and no method more than 2.3% by itself. Encoding a response's JSON is 3.6%, so
it stays with Jackson.

## Warm-up

The gateway sends 18,000 requests to a temporary server with a stub of the SDK before it reports ready,
which takes 7 to 8 s more on 2 cores. The slowest request after a step from 10 tx/s, over HTTP/2 with TLS,
on the shared machine:

| Build | To 3,000 tx/s, ms | To 12,000 tx/s, ms |
|---|---|---|
| No warm-up | 853; 930 | 4,234; 3,324 |
| Warm-up | 168; 192 | 1,648; 1,850 |
| And session keys, and connections opened in advance (load average 65, cold nodes) | 369 | 682 |

The first two rows ran in that order on one cluster, so the nodes were warmer for the second. The SDK's
submission path is still cold, because warming it needs endorsers and an orderer.

## What failed

- The first benchmark gave one thread of `wrk` 4,000 TLS connections. Runs of 8 s carried 5 to 1,631 tx/s on
  either build while the gateway was mostly idle, apparently waiting for the client's handshakes.
- In one of those three runs, 8 s of batches carried 4,208 tx/s with a p99 of 15 s, against over 20,000 in
  the other two. The cause is unknown. The SDK has been replaced since.

## Overload

In a heap of 96 MiB, 64,000 open HTTP/2 streams, and then 240 open batches of 1,000, got 503 for the
excess. The process stayed up, and the request budget returned to zero.
