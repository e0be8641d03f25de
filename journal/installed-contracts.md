# Installed contracts

## Problem

A member's JAR must not stop a rival's peer, or delay other contracts, when it throws, loops,
exhausts memory, exits or is non-deterministic.

## Options

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the code runs | Child JVM | A class loader cannot stop a thread, bound its heap or survive `System.exit`. |
| Calls per child | One at a time, two children | With concurrent calls, a kill fails the innocent ones, and nobody knows who filled the heap. |
| Where `Simulation` runs | In the child | In the peer, every `put` and `add` would be a further round trip. |
| Time limit | 1 s of CPU time, 5 s elapsed | A tight elapsed limit alone fails correct functions on a busy machine, and the SDK takes that failure as final. |
| Workers | A queue and two threads per contract | A semaphore on the shared workers either blocks them or refuses every burst. |
| Mixed requests | The first call selects the queue; other installed contracts answer `UNAVAILABLE` there | Splitting and joining requests in the peer still makes the answer wait for the slowest part. The SDK groups calls instead. |
| Installing | A file named by its hash, checked at each start of a child | An RPC needs its own authorization; write access to the node directory already is that. |

## What failed

The system test's blocking function never got its verdict, for two reasons in turn. It ran again
every 10 to 12 s until the test was stopped.

1. The SDK moves a slow call when the organization has a healthy peer, and other traffic kept
   marking the same peer healthy. A longer hedge delay (3 s) was not enough. The SDK now pings the
   peer during an installed contract's call and moves the call only if the peer is silent.
2. The first elapsed limit, 10 s, equalled the SDK's request timeout. It is now 5 s. A request with
   several blocking calls can still exceed that timeout, and ends at the operation's own.

A correct call that shared the blocked call's request was then refused as `OVERLOADED`, which the SDK
takes as final. The calls that a request has no time left for now get `UNAVAILABLE`, which it retries.

## Measurements

`add_note` of `examples/notes` (one read, one write), from the unpacked distribution. The machine had
32 cores and a load average of 100 to 140 from other work, so only large differences mean anything.

One call through `ContractRuntime`, on one thread with an empty state in memory, from a throwaway
program. Three alternating runs of up to 2 s after a warm-up:

| | Median, µs | p99, µs |
|---|---|---|
| Bundled | 0.13, 0.14, 0.10 | 0.5, 0.5, 0.4 |
| Installed | 17.7, 15.7, 16.5 | 413, 1,671, 380 |

The installed call makes two round trips over the pipe, so each key costs about 8 µs. The tail is
probably scheduling delay. The first call, which starts the child, took 0.9 s.

End to end with `NotesBenchmark D 5 1024 1024 1`: 3 peers, 1 Raft orderer, one cluster per variant,
three alternating runs, no failed operation. These runs predate the SDK's pings.

| | Cold client, tx/s | 1,024 in flight, tx/s | 1 in flight, median ms |
|---|---|---|---|
| Bundled | 182, 162, 176 | 1,802, 1,730, 1,530 | 64, 47, 55 |
| Installed | 175, 182, 188 | 1,526, 1,749, 2,085 | 79, 57, 44 |

The difference is within the noise, and neither variant's capacity was reached or measured. A
contract that reads many keys per call will pay more; sending a whole request to the child at once
would remove one round trip per call, but not those of the reads.
