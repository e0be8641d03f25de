# Catching up over small blocks

## Problem

A quiet network has about one transaction in each block, so most of a ledger's life is small blocks. An event stream paid for each one in
series: gRPC's request for one message, two thread switches between source and stream, and a call to the peer if it had a secret.

## Options

| Option | Verdict |
|---|---|
| Wait a few milliseconds for further blocks while the known height is higher | Not built. It delays live streams, and the known height can be stale. |
| Request many messages from gRPC at once | Not built. Their sizes are unknown, so 64 large blocks could arrive outside the memory bound. |
| Decode the records of several blocks in one call of a formatter | Not built. A formatter's failure leaves its whole call undecoded, and would then affect other blocks, depending on their timing. |
| **Each arrival requests the next block, up to 128 KiB or 64 blocks. The source takes what has arrived, and those blocks share a segment.** | Chosen. Nothing waits, and a stream that is live gets single blocks as before. |

The bound of 64 is that of a confined identity's request for secrets, which a 0.4.0 peer refuses above it. A stream's cursor still stops at the end of each block,
which `--to-height` and the checkpoints need.

## Measurements

`wuhollow replicate --to-height` over 7,261 transactions in 6,360 blocks, which a cluster of 4 members had committed at 40 tx/s. PostgreSQL 15; 8 cores
shared with other work, at a load of 16 to 22 on 32; old and new alternately. The times are those of a cold process, less those of a run over one block (2.7 to 3.4 s, and 6.4 to 8.2 s of CPU).

| Version | Seconds | CPU seconds |
|---|---|---|
| f6f0a670 | 6.5; 4.3; 6.2 | 17.1; 14.7; 20.1 |
| With shared segments | 1.7; 0.8; 1.0 | 6.3; 4.2; 5.4 |

All six runs gave the same `transactions` and `postings`. The batched receipt and the shared call were measured only together. The peer was on the same host;
a longer round trip should widen the gap.
