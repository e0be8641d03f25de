# Relays with one core

## Problem

On [247 machines](scaling.md#247-machines), one-core peers gave a p99 of 2.3 s at a median CPU use of 46%.
A block passes through several relays, so one relay's delay reaches its whole subtree.

## Method

A throwaway driver stood in for the orderer, and replayed recorded blocks of 5 organizations and a million
keys to three cold `wuhollow peer` processes. Each was pinned to its own core and sized for 4 GiB. The driver
held 7 block streams and one commit stream of each, 26 MB/s in all, and timed every block from its sending
to its return. The rate rose to 13,000 tx/s in 15 s. *Early* is second 15 to 30, and *late* second 30 to 50.
The variants ran side by side and changed cores between runs.

A process that used 30% of each core stood for the network tunnel. On a *slow* core it used 20%, and a
real-time process took 33% more. The machine's other 28 cores ran unrelated work at a load average of 60 to
130, which at times reached these cores and the driver's. Only figures of one table are comparable.

## The compiler and the scheduler

On a normal core the forwarding p99 was 16 to 33 ms under all inlining limits, which hid the problem. On a slow
core the JIT compiler is runnable for the whole run, and the event loop gets an equal share at best.

| Slow core, three runs | Forwarding p99, early, ms | Late | Commit p99, early | Late |
|---|---|---|---|---|
| `InlineSmallCode=1000`, as before | 463; 152; 636 | 373; 203; 333 | 535; 258; 755 | 412; 246; 394 |
| **`FreqInlineSize=100`, `InlineSmallCode=500`** | 63; 199; 71 | 64; 96; 57 | 114; 253; 121 | 132; 135; 103 |

| Normal core, means of three runs | Compiler, CPU s | Stages 1 and 2, late, % of the core |
|---|---|---|
| `InlineSmallCode=1000` | 11.8 | 12.6 |
| **`FreqInlineSize=100`, `InlineSmallCode=500`** | 7.7 | 13.3 |
| `FreqInlineSize=50`, `InlineSmallCode=500` | 6.6 | 14.6 |

Warm validation is 5% slower, so only peers with one core get these limits. The next tables start from them.
The forwarding threads are the event loop, the block receiver and the collector's pause threads.

| Slow core, nice value of the forwarding threads | Forwarding p99, early, ms | Late | Commit p99, early | Late | Longest pause |
|---|---|---|---|---|---|
| 0 | 270; 109; 135 | 59; 23; 215 | 358; 212; 209 | 81; 49; 270 | 55; 64; 95 |
| -5 | 62; 20; 18 | 28; 20; 22 | 601; 105; 101 | 83; 90; 82 | 78; 47; 41 |
| **-10** | 39; 11; 13 | 24; 10; 16 | 200; 70; 136 | 76; 40; 94 | 45; 18; 34 |

A negative value needs a privilege. The guess was that a positive value on the other threads would do the
same without one. It is harmful: the compiler finishes later, validation stays slow and falls behind, and a
full pipeline stops the receiver. In the third run, a build ran on the same cores.

| Slow core, set from outside | Forwarding p99, early, ms | Late |
|---|---|---|
| Forwarding threads at -10 | 17; 17; 65 | 14; 18; 91 |
| Compilers, stage 1 and the store's threads at +5 | 456; 1,650; 3,022 | 34; 37; 2,996 |
| C2 and the store's threads at +8 | 412; 1,009; 391 | 131; 48; 108 |

## Transport

TLS runs in BoringSSL, with AES-GCM on VAES instructions, and encryption was 2% of the event loop's samples.
System calls were 26%, and the rest was spread over Netty and gRPC.

| Each row adds; normal core, two runs | Event loop, % of the core | TCP segments sent per block, early | Compiler, CPU s |
|---|---|---|---|
| Start | 9.9; 10.3 | 18 | 8.2; 8.3 |
| **No leak detector; write water mark and read buffer of 256 KiB** | 8.8; 8.4 | 13 | 7.0; 8.4 |
| HTTP/2 frames of 256 KiB; many TLS records per engine call and buffer | 8.3; 7.8 | 13 | 7.1; 7.2 |

A driver with only the transport applied the five settings one after another, twice. The water mark cut the
`writev` calls for a block of 130 kB from 2 to 1, and for 500 kB from 12 to 3. CPU time, 200 to 310 µs per stream
for the smaller block, varied more between runs than between settings. The last row was therefore rejected: it
also has to modify gRPC's private pipeline.

## Collector

One run each, on relays of a live network of 14 organizations at 12,000 tx/s, before the changes above.

| Collector | Longest pause, ms | Collector threads, % of the core | Forwarding p99, ms, while compiling; later |
|---|---|---|---|
| **G1** | 66 | 0.5 | 128; 67 |
| Serial | 198 | 1.8 | 206; 134 |
| ZGC | 16 | 1.8 | 205; 66 |

The serial collector's long pauses came when the heap's contents grew, presumably from page faults. In another run,
`AlwaysPreTouch` took 3.7 s at the start, and G1's longest pause was 47 ms instead of 59. Neither was adopted.

## Endorsers and two cores

All adopted changes together. The endorsers were two traders' peers on slow cores, in a live network of 5
organizations whose offered rate rose to 4,000 tx/s in 20 s. That saturated them until they had compiled, and the
network's p99 exceeded 10 s with either build. The relay had two cores, 60% of one taken, and replayed 32,000 tx/s.

| | Before | After |
|---|---|---|
| Endorser's commit p99, second 18 to 38, side by side, ms | 137; 197; 123; 139 | 61; 68; 65; 45 |
| The same, second 38 to 58 | 104; 75; 69; 84 | 34; 48; 40; 28 |
| Both on one build, second 38 to 58, one run: committed tx/s | 3,000 | 4,010; 3,690 at nice 0 |
| The same: each one's commit p99, ms | 87, 65 | 171, 199; 65, 61 at nice 0 |
| Two-core relay, second 10 to 18: forwarding p99, ms | 21; 15; 21 | 9; 9; 10 |
| Second 18 to 25 | 19; 13; 18 | 16; 21; 8 |
| Second 18 to 25: commit p99, ms | 51; 27; 32 | 38; 38; 39 |
| Second 18 to 25: process, % of a core | 86; 81; 87 | 83; 77; 81 |

In the worse run of the fourth row, both peers had a longest delay of 0.4 s, whose cause was not found.

## What is left

- The priorities were not measured on more than two cores, or under a flood of requests, in which an event
  loop can take nine tenths of a core from validation. They were set as root; `RLIMIT_NICE` was not tested.
- A relay stops forwarding while 4 MiB of blocks wait for their commit.
- `nproc` may not see a container's CPU quota, and the launcher then omits the inlining limits.
- A scrape of `/metrics` still [allocates 12 MB](peer-cpu.md#what-is-left). At one a second, that copying was 0.3% of
  the peer's CPU samples. The Prometheus library creates the writer itself, so a fix needs a formatter of our own.
- A block causes about 20 context switches. Merging pipeline threads was not tried.
