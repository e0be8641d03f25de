# Sharing each block among event streams

## Problem

Every stream had its own subscription, decoded each block, had the peer reveal its secrets, and encoded each event. That cost a
gateway 0.27 core per consumer at 12,000 tx/s, filtered or not. The target was 20 unfiltered consumers, or 1,000 with one event in a
thousand each, on 2 cores with under 1 s of lag; the goal was 100, or 10,000.

The floor is one decoding (about 50 µs per transaction, measured below) plus one copy of about 1 KB per delivered event.

## Options

| Option | Verdict |
|---|---|
| One pump that pushes into a queue per consumer | Not built. It needs a bound and an overflow rule per queue, and a second path for consumers that are behind. |
| Filters at the peer | Not built. It moves the cost to the node that commits, and 0.3.0 peers lack it. |
| **Streams pull from a cache of decoded blocks; a source per height fills it** | Chosen. Live and lagging streams take one path, merge when they meet, and no source waits for a consumer. |

- A decoded transaction can take fifty times its size, so blocks are decoded in segments of 128 KiB, behind soft references. A
  stream keeps only its cursor for certain. The test with a 160 MiB heap and slow consumers passed unchanged.
- Each segment has an index per filter attribute, built on first use. A filter is a few look-ups, and only matches are encoded.
- The first pass decodes without secrets, and so also finds them. Filters use only that pass. A confined identity shares nothing else,
  and reveals its own matches with its own credential. Deciding in the gateway what a customer may see would have been faster, and a second
  copy of the peer's rule.
- A new message type for a block's end could break a consumer that takes every message but `checkpoint` for a transaction. A `last` flag
  on an event depends on the filter, so the encoding could not be shared. The marker is therefore a checkpoint.
- A bare height is accepted for `after`, but not in a cursor file or `Last-Event-ID`, where `12` can be a truncated `123:4`.

## Measurements

`cli/benchmark/run-feeds`, 12,000 tx/s of the default workload, 4 members, HTTP/1.1 without TLS, 15 s each. With 4 members the reader may read far more
of the secrets than with 14. The machine was shared and oversubscribed throughout (load 27 to 140 on 32 cores, up to 27% steal), so
CPU time is the only figure that repeats.

| Version | Consumers | Events/s each | Lag p50, p99 | Cores | µs per transaction |
|---|---|---|---|---|---|
| Shared decoding; cold, on 2 shared cores; three runs | 20 | 6,863; 6,334; 4,744 | 5 to 25 s, growing | 0.63; 0.94; 0.81 | 92; 148; 171 |
| | 1,000 narrow | 3.6 | 23 ms, 177 ms | 1.34 | 112 |
| With read-ahead and a larger write window; the same | 20 | 13,223, catching up | 28 ms, 1.6 s | 1.11 | 84 |
| | 1,000 narrow | 3.2 | 17 s | 0.94 | |
| The same, warm; 2 processors for the JVM, on 8 shared cores; load 76 | 1 | 11,996 | 27 ms, 265 ms | 0.67 | 56 |
| | 20 | 12,193 | 22 ms, 496 ms | 0.92 | 75 |
| | 1,000 narrow | 3.7 | 331 ms, 1.6 s | 1.07 | 89 |
| The same gateway, at a load of up to 138; two runs | 20 | 4,770; 4,324 | 8 s; 13 s | 0.42; 0.37 | 88; 86 |
| | 1,000 narrow | 2.1; 1.9 | 8 s; 12 s | 0.63; 0.46 | |
| | 100 | 2,578 | 15 s | 0.49 | 190 |
| | 8,000 narrow | under 0.1 | 51 s | 0.51 | |
| A new gateway, warm, at a load of about 30; 12 s each | 1 | 12,153 | 10 ms, 105 ms | 0.62 | 51 |
| Three runs, alternating with the next row | 20 | 11,997; 11,993; 12,000 | 15 ms, 98 ms at worst | 1.11; 0.93; 1.16 | 93; 78; 97 |
| | 1,000 narrow | 3.6 | 19 ms, 128 ms at worst | 1.21; 1.37; 1.32 | 101; 114; 110 |
| | 100 | 7,536 | 4.2 s, 7.4 s | 2.05 | 272 |
| | 8,000 narrow | 3.6 | 223 ms, 622 ms | 3.25 | 271 |

Both required figures fit in two cores. Both goals are missed: a hundred streams, and 8,000 narrow ones, would each need over three. A narrow stream got
one event in 3,300, not in 1,000. No run had two cores to itself.

### Against a running cluster

`cli/benchmark/run-live-feeds`, on f6f0a670 with [shared segments](small-block-catch-up.md): 4 members, one orderer, 12,000 tx/s offered, 15 s for each step, and a profiler in the gateway. The gateway had 2 cores,
and the cluster, load, consumers, replica and database 6, all shared with other work at a load of 86 to 114 on 32. The lag includes ordering and validation.
This one run was starved, so it neither confirms nor refutes the targets.

| Consumers | Events/s each | Lag p50, p99 | Cores |
|---|---|---|---|
| 20, cold; the cluster itself committed about half | 6,983 | 263 ms, 2.0 s | 1.02 |
| 20 | 12,193 | 976 ms, 2.6 s | 1.34 |
| 1,000 narrow, with one event in 9,000 | 1.3 | 91 ms, 508 ms | 1.11 |
| 100 | 6,492 | 9.8 s, 13.2 s, growing | 1.32 |
| The replica | At most 9,300 | Up to 49 s, growing | |

The script now gives a narrow stream one event in 1,000, which was checked only at 1,000 tx/s. There the warm replica stayed within 0.41 s.

In the profile, the shared decoding had 24% of the samples, the revealed secrets 10%, the encoding 9%, and the writes 23%. Heap buffers, as `Exchange.joinChunks` makes for each write, were 49% of all
allocation, and collections paused the gateway for 12 s of about 200. Copying the chunks straight into a pooled direct buffer is the next thing to try.

With two cores to itself, the gateway meets the required p99: see [the figures](../docs/reference/events.md#speed). At 07a171fd, a thousandth of the preloaded receipts matched only one event in 1,800
(p99 178, 189 and 197 ms), so 2ce6b68f doubles each stream's share. The p99 was then 382, 370, 590 and 332 ms, and the maximum 1,030, 668, 1,342 and 806 ms, with a replica and a busier machine as well.
One replica logged "another stream is still decoding the block" once, and its lag did not rise.

## Wrong guesses

- Sharing alone was not enough. Twenty streams fell behind while using under one core. Thread dumps showed 39 of 60 in `awaitWrites`:
  each waited for the event loop after every 64 KiB, and a block took about ten thread switches in series, each a time slice on a busy host.
  The write window now follows the number of streams, up to 2 MiB, and the source receives and decodes the next block meanwhile. The two
  changes were measured only together.
- I expected a thousand wake-ups per block to dominate the narrow case. In a profile of a cold gateway, the shared decoding had over half of the
  samples, and the optimizing compiler still took 0.4 core after 36 s. A cold gateway lags for its first minute at this rate.

## Left

- The gateway copies each event twice per stream before the kernel does. One direct buffer per segment would remove that for unfiltered streams.
- Formatting records to JSON and parsing them again for the party index is about a quarter of the samples.
- Confined streams cost a call to the peer per block with a match. They were not timed.
