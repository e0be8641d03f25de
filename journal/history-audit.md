# Judging a history per reference, in bounded memory

The audit judged each call alone, so it missed a repeat that was told "not applied". It also kept every
call on the heap.

| Option | Result |
|---|---|
| Stream the histories beside the replay | Not built: a late commit or a second use needs every reference in memory. |
| One join, partitioned by reference or request | Not built: it misses an unresolved call that is applied with other arguments. |
| Two hash joins on disk, by transaction ID and then by reference; reads partitioned by height | Kept. |

Its first real run was on a development build whose endorsers did not check old references yet. With 154 repeats
through gateways, it reported 45 operations applied twice, and rejections of applied operations.

`HistoryBenchmark` times the history checks without the replay.
