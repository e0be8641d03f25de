# Stalled event loops held three times the memory budget

**Found by** the full test run, at a load average of about 180 on 32 cores: `concurrentRequestsLeaveDirectMemoryInASmallHeap` saw
79 MiB of direct memory, with a budget of 27.5 MiB and a limit of 88 MiB. Busy processes beside 25 repeats did not reproduce it.
Stalling each event loop at random, for up to 1.5 s, did: 3 of 10 runs failed.

| Peak with stalls, MiB | 3 connections | 12 connections |
|---|---|---|
| Before | 58 to 80 (10 runs) | |
| Only the wait for evicted connections | 52 to 76 (30 runs) | |
| Only Netty's allocator | 27 to 42 (20 runs) | 25 to 62 (5 runs) |
| Both | 26 to 29 (10 runs) | 24 to 25 (5 runs) |

**Causes.** gRPC has a pooled allocator of its own, with several arenas. The threads' caches pinned each arena's chunks after a connection
had closed, so the process kept the sum of the arenas' peaks. Also, an eviction made a connection's bytes available at once, although
only its own event loop could free them.

**Fix.** Servers and channels use Netty's default allocator. An evicted lease's amount counts until its socket's handlers are removed.
While that exceeds the budget by more than 1/8, no socket of that budget reads. A server reads nothing more from an evicted connection.

**Wrong guesses.** We first took the eviction for the only cause. An [earlier attempt](direct-memory-in-a-small-heap.md)
had ruled out the pool with settings that gRPC's allocator mostly ignores.

**Cost.** One stalled event loop can delay the others' reads, but only past the budget. [Timings](../cost-of-the-fixes.md).

**Tests.** `TransportTest.stalledEventLoopsLeaveDirectMemoryInASmallHeap` and `EvictedMemoryTest`, which fail without the fix.
