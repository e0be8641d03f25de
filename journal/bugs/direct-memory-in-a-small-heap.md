# Concurrent messages exhausted direct memory in a small heap

**Found by** a model that [reviewed the libraries](../library-review.md). The table has the peak in a process with a heap of 88 MiB and 8 event loops.

| Load, with messages of 3 MiB | Before | Lower limit | Also charged twice |
|---|---|---|---|
| Three callers send 30 requests each | exhausted | exhausted | 52 to 56 MiB |
| One node sends 60 responses | exhausted | 62 MiB, with the new budget | |

**Causes.** The server's budget was at least 80 MiB, whatever the heap. A partial message held about twice what was charged. Responses
had no common limit at all.

**Fix.** The budget is at most 5/16 of the heap, and a partial request is charged twice. A second budget of that size covers the partial
responses of all channels in the process; the node that holds the most loses a connection. They are charged once, so that a catch-up's parallel
downloads still fit.

We first blamed Netty's pool. A shorter reuse queue and the older allocator changed nothing, and no pool at all still took twice the budget.
The pool was [a cause after all](stalled-event-loops-exceed-the-budget.md).

**Limits.** Responses that no call has requested are bounded per connection, by its window. Both budgets can be full at once, which we did not
measure; [a failed allocation](direct-memory-hang.md) closes one connection.

**Cost.** A server holds half as many partial requests. Below 256 MiB of heap the limits shrink: at 88 MiB a request has at most about 12 MiB.
Each fragment of a response takes a lock, which was not timed.

**Tests.** `TransportTest.concurrentRequestsLeaveDirectMemoryInASmallHeap` and `concurrentResponsesLeaveDirectMemoryInASmallHeap`.
