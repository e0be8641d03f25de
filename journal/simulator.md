# The deterministic simulator

## Problem

Scripted tests cover the interleavings that their author thought of. 100,000 random runs of whole
orderers had to fit into a few minutes.

## Making a run cheap

| Choice | Reason |
|---|---|
| A 64-bit checksum in place of Ed25519 | A run has thousands of signatures and checks, at 11 and 47 µs each. Not tried with real ones. |
| Bursts of load around faults, not steady load | One bundle costs about 150 messages at n = 7. |
| Half of the runs have 4 orderers | Messages grow with n squared. |
| Real admin signatures on configuration updates, in a fifth of the runs | They take 27% of the profile, and were left as they are. |

## Result

Seeds 0 to 99,999 pass: 647 million events and 1.5 million blocks in 145 s on 12 threads of a shared
AMD EPYC machine. In simulated time, and at a resolution of 100 ms:

| | p50 | p99 | Maximum |
|---|---|---|---|
| From healing until everything is ordered | 0.4 s | 2.1 s | 17.2 s, with the operator's 15 s |
| The same after f orderers stop | 0.8 s | 1.3 s | 2.7 s |

## What it found

The plugin had passed its scenario tests and the conformance suite before each of these.

| Symptom | Frequency | Cause and fix |
|---|---|---|
| `NoEquivocation` | 4 of 12,000 | Twin leaders named different bases. A replica that had prepared the higher one moved its tip back when the lower one committed, and voted twice. The tip no longer moves back. |
| The simulator ran out of memory | not counted | Each new nonce in a chain status got an answer. Twins alternate nonces, so two pairs doubled the traffic at each hop. Answers are now rate-limited, and `BoundedTraffic` was added. |
| `ProgressAfterHealing` | 1 of 100,000 | After a power loss, the lock was further above the last logged decision than votes are buffered, so no view could start. Votes for the base are now always collected. |
| An endless repetition of one commit vote | only with a planted bug | A commit of an earlier view erased the record of the vote. |

## A stall that remains

In the first 12,000 seeds, 7 stalled after a configuration change. An orderer that has not yet joined
the new epoch has an empty plugin directory, as one with a lost disk has. Together with real losses
that makes more than f, and the rejoin rule then waits for an operator. The progress check was
relaxed for exactly this state: the simulator vouches for the intact disks after 15 s, which 65 of the
100,000 runs need. A `disk_lost` marker for the whole orderer, not per epoch, would remove most of these
stalls. It was rejected, by reasoning and not by a model, because it turns a stall into a fork. With 4
orderers, let A, B and C decide a value in the new epoch that D misses. A loses its disk, and B and C are
restored from backups of the previous epoch. If D has seen any decision of the epoch, all four now wait.
With one marker per orderer, B, C and D would count as three surviving disks, and would decide that
sequence number again. No local file tells such a backup from a disk that has not joined yet.

## Planted bugs

Each ran on seeds 0 to 299, with `ordering/consensus-tests/planted-bugs/check`.

| Patch | Violations |
|---|---|
| `quorum-one-too-small` | `DecisionAgreement` 7, `ProgressAfterHealing` 27 |
| `vote-sent-before-fsync` | `LockRetention` 28 |
| `new-view-from-any-lock` | `DecisionAgreement` 2, `ProgressAfterHealing` 3 |
| `rejoin-without-fence` | `NoEquivocation` 11 |
| `rejoin-ignores-locks` | `LockRetention` 54 |
| `batch-acknowledged-before-fsync` | `ProgressAfterHealing` 15 |

A seventh was **not** caught in 1,000 seeds: a checkpoint that omits the undecided entries. It does harm
only if every holder of an entry deletes its segment and crashes before the decision.
`ScriptedPeerTest.undecidedEntriesSurviveACheckpoint` was written for it instead.

## An adversary that forges

Twins sign only what the code would sign, so the simulator found none of twelve mutations of the signature checks.
It now has an adversary with one strategy a run, since an invalid message gets its sender ignored for 5 s, and the
invariant `AuthenticEvidence`. Seeds 0 to 9,999 passed, 11 of them after vouching.

| Mutation | Violating seeds of 300 |
|---|---|
| A new view's base is not verified | 2 |
| The second vote of a proof is not verified | 8 |
| A view change's signature omits the view | 3 |
| A vote's signature omits the epoch | 11 |
| Votes are not verified | 16 |
| The time is not checked | 8 |
| A vote without the batch | 1 |
| A checkpoint omits the lock | **0**; a scripted test covers it |
| An old disk vouches for itself | **0**; 2 of 4,000 |
| A replica resumes its view without waiting | **0**; 1 of 4,000 |

`batch-acknowledged-before-fsync` no longer harms `bft`, whose voters sync each batch, and became a unit test.

PIT on `consensus-bft` with that module's tests left 234 of 960 mutations. Those that touch safety included
unverified view changes, votes for different entries in one certificate, an unwritten view, a missing fsync at a
checkpoint, and a misaligned decision log after a skip. Each has a scripted test now. The rest change timeouts,
retransmission, pruning of memory or status, or are equivalent. On the orderer's assembly, certificate, clock and
rejoin classes it left 96 of 405, among them the block's byte limit, the marker quorums and the `disk_lost` file,
which got unit tests too. `consensus-raft` was not run.
