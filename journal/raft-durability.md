# Are Ratis's acknowledged votes and entries durable?

A developer (a model) found no defect. It read Ratis 3.3.0's log writer, and traced an orderer's system calls through
its first start and several elections. Each term and vote was written, synced, renamed and followed by a directory sync. Each new
segment's directory was synced before the fsync of its first entry.

| Suspicion | Why it is wrong |
|---|---|
| Closing a segment ignores errors and raises the flush index, without the directory sync. | The writer flushes before any task that is not a write. |
| After a failed append, the reply to a queued heartbeat acknowledges the failed entries. | Ratis reports the failure first, so the node's stop precedes that reply on the event loop. |

`RatisServerTest` now undoes all unsynced creations, renames and deletions after a first segment, a vote, a new term, a
truncation and a full segment. A flight recording checks that each written segment is synced before the acknowledgement,
and the open one after a start. A link to `/dev/full` gives a vote `ENOSPC`.

No test gives `ENOSPC` to a segment, and a chaos run's power loss is still a kill to Ratis.
