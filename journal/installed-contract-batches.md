# Batches of an installed contract's calls

## Problem

Grain as an installed JAR should reach 80% of the bundled goodput, also in overload. With confidential amounts it
reached 17 to 21%, and 9 to 13% in overload. Each invocation, read and secret step was a round trip through a pipe.

## Roofline

A transaction costs a peer 46 µs with bundled grain, and the generator as much again. For 80%, the sandbox can add
about 15 µs per transaction and peer. It added 175 µs on a saturated virtual machine: 85 in the child, and 90 in the
peer's worker. The earlier estimate of 8 µs per round trip came from one thread in a loop, and was several times too low.
So even one round trip per call exceeds the budget. Calls have to share them.

## Options

| Option | Built | Why |
|---|---|---|
| Predicted reads with the invocation | No | At least one round trip per call remains, and a settlement's keys depend on its receipt. |
| Shared memory with spinning | No | The child burns a core while the peer authenticates and encrypts, which alone exceeds the budget. On a saturated machine it spins for a thread that is not running. |
| Secret steps evaluated with the result | No | Saves one of several rounds of a batch, and needs a second run for each failed check. |
| Running ahead, then replaying a transcript against the real vault | No | Encrypts every value twice. |
| Calls as coroutines that share each round trip | Yes | Needs no prediction, so it serves any contract. |

In the child, each call is a virtual thread on one carrier, and the turn passes in a fixed order. So frames need no call
IDs, and a single call never parks.

In the peer, the call is about 15 frames below the endorser's loop. The first plan split that code into a phase before
and one after the call. Calls between contracts made that impractical. Virtual threads would wake other carriers at each
hand-over. Instead a call starts the next proposal on the same stack, and the innermost one runs the batch. The
endorser only had to separate what changes nothing from its claims and reservations, which stay in order.

A lost batch does not show its cause. Its unfinished calls run again alone, and batches stay off for 15 s, which covers
the SDK's repetition of calls that had no time left. The size doubles from 1 while a batch takes under 100 ms.

## Each change alone

`compare-installed` with one variant per cluster, two clusters at a time, before peers kept a history. **One run each**,
on a host whose other tenants made the CPUs wait between 0.3 and 93 s per run. Only the large differences mean anything.
CPU time is per transaction and peer, in the worker and the child together, with the child's compiler.

| Variant | Mean tx/s | At 80,000 offered | CPU, µs | CPU wait, s |
|---|---|---|---|---|
| Bundled | 30,356; 33,901 | 30,500; 41,800 | 24; 21 | 19; 0.7 |
| Before | 4,838 | 3,600 | 290 | 19 |
| All changes, batches of 64 | 20,348; 35,867 | 25,900; 48,100 | 47; 32 | 44; 0.7 |
| Batches of 1: frames, buffers, queue and SDK only | 7,379 | 8,100 | 167 | 44 |
| Batches of 16 | 27,111 | 30,800 | 48 | 0.3 |
| The old queue, which never sheds the own member's requests | 12,498 | 15,500 | 76 | 93 |
| Only the client compiler in the child | 13,395 | 17,300 | 77 | 93 |
| One worker | 18,982 | 19,700 | 44 | 8 |
| Four workers | 32,137 | 39,300 | 38 | 0.3 |
| A larger young generation, huge pages and less inlining | 29,522 | 29,100 | 36 | 8 |

Batching is nearly the whole gain. From 16 to 64 calls, the CPU time fits 27 µs plus 330 µs per batch, so the limit became 256.
That step and `InlineSmallCode` were not measured alone. Four workers on two assumed cores gain nothing, since each child
compiles the same code again. The old queue's run is too noisy to show its own effect, but its admitted p99 was 3.2 s against 0.9 s
for the cluster beside it. The heap options showed no clear gain, and were left out.

## Result

Three alternating, audited runs. Each share compares two clusters of one run.

| | Bundled | Installed | Share | Share at 80,000 offered |
|---|---|---|---|---|
| Before | 27,393; 34,988; 36,049 | 4,607; 7,379; 7,467 | 17; 21; 21% | 13; 12; 9% |
| After | 22,418; 31,565; 28,868 | 18,332; 26,391; 23,108 | 82; 84; 80% | 85; 91; 78% |

The required share is met narrowly, and missed by one run in overload. The goal of 95% is missed. Between the two commits,
peers began to keep a history. That adds over 20 µs to both variants, which raises the share; it also moves grain's indexer into
a third child, which lowers it.

The installed cluster refused some operations even at 16,000 tx/s. The likely cause is elapsed time: each round of a
batch waits twice for a core, while the compilers of three young children run. Fewer rounds would help, for example by
sending the reads that earlier calls of a function suggest. Reading a round's keys with one `getAll` is also untried.

## A paused peer

The SDK pinged after 1 s and moved a transaction after 2.5 s of silence. It also left these calls out of its latency scores
and its overload control. Now such a call is an ordinary one whose hedge is postponed while the peer sends anything. Only a
call that outlasts the hedge delay at a live peer is left out of the scores. In the simulated network a transaction commits
within 0.6 s of meeting a paused peer. It was not timed on a real cluster.

## At the release: a miss

At 70b2ac7b the share was [50% and 68%](../docs/reference/contracts.md#measuring). The two commits were not run alternately. The mean CPU times of a peer, in µs per transaction:

| | Endorsement | Children | History | Compiler | The rest |
|---|---|---|---|---|---|
| Bundled | 26; 23 | | 1; 3 | 13; 10 | 18; 16 |
| Installed | 28; 21 | 24; 20 | 30; 25 | 28; 16 | 29; 20 |

The sandbox costs about what it did. The largest gap is the history, which ran on in the installed cluster while the cores were saturated.
By reading, its pacer counts the peer's Java threads against two cores. They got less than that, and the contract's work was in the children, so the peer looked idle.
The 80 to 84% above had the history in both variants. Counting the children's CPU time, or the time that threads wait for a core, is the next step. It was not tried: this run came after the code was frozen.
