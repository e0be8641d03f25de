# Fault injection and the promise check

## Problem

The promises had tests per module, with fakes for the disk or the network, and `audit --history` had
only seen runs without faults. Nothing ran real processes, the real state store and load through
faults at once. The tool had to work without root and leave no fault switch in the nodes.

## Options

| Need | Options | Choice and reason |
|---|---|---|
| Partitions | iptables or network namespaces; an interceptor in the transport; one proxy per node; one proxy per ordered pair | A proxy per pair. The first needs root, the second is a switch in shipped code, and a proxy per node cannot tell who connects. A gRPC name resolver, registered by the launcher only, points each node at its proxies. The run fails if a peer bypasses them. |
| One-way partitions | Hold one direction's bytes; block the connections that one side opens | The second. Holding one direction of a TLS connection only ends it after 6 s, and then is a full partition. |
| Full disk | A `FileSystem` that throws; a small tmpfs; `RLIMIT_FSIZE` | The limit. A wrapper misses RocksDB and Ratis, and a mount needs privileges. The limit would also cut off the log file, so the log goes through a pipe. |
| Power loss | SIGKILL; a `FileSystem` that truncates unsynced appends and halts | Both. A kill keeps the page cache and so tests no fsync. |
| Tiny segments | A test hook; a setting | The setting `log_segment_kib`, from which the flush interval and the index span follow. |

## What the history could not show

| Gap | Added |
|---|---|
| The SDK always sends `min_height`, so a peer that answers from an old disk is refused and never recorded. | A probe per peer without `min_height`. |
| A status was only seen once, by its submitter. | The probe asks every peer for old commits throughout. |
| The load uses no references. | Deposits repeated under a reference, with a 2 s timeout, and their sum. |
| The audit reads files, not what a peer serves. | All peers' `DeliverCommitted` streams are compared. |
| An early retry or failure report was found only if the old transaction happened to commit. | The checker demands a final failure first. |
| The height of a rejection was ignored. | It is checked like a read's. |

## Findings

1. **Readiness could miss a final block.** Found by reading, not by a run. A starting peer waited for
   the highest *final* header of a quorum. A block is final at its first orderer before the others
   learn the decision, and peers commit it. If that orderer then fails, the quorum reports one block
   less until the next leader is elected, and a peer with an old disk answers below its earlier
   height. Quorums intersect in acceptance, not in finality. An orderer now also reports what it has
   accepted, and its answer counts once its head covers that. Waiting for "accepted equals final"
   would never end under load, so the peer compares with the lowest accepted value of the round. Under
   `bft`, a lock from before an open view is ignored, or it would block readiness on an idle network.
2. **A full disk under Ratis gave "Failed to flush", without the cause** (raft, seed 3). Every last
   message now includes the root cause.
3. **A peer that started on a full disk said only "File too large"** (seeds 1, 2 and 3). It failed
   while unpacking RocksDB. It now names the directory and the remedy.
4. **A damaged state table ended the peer with RocksDB's text alone** (bft, seed 5). The last message
   now says that the next start rebuilds the state.
5. **An orderer with a gap in its Ratis log had no remedy in its message.** It now names the directory
   to move away, and the run follows that advice (raft, seed 4, twice). Deleting it automatically was
   rejected: the same error can be a full disk, and the files may hold the last copy of a decision.

Two failed runs (seeds 2 and 3) were the tool's own fault: it did not recognize the peer's existing
advice to move `data/` away. Its generator also put one peer into both a partition and a restart of
all, which its unit test found.

The first `StorageFaultTest` chose each directory by seed, and failed its own coverage assertion when
`payloads/` was never drawn; it now names the directories. It then failed the audit once: a peer had
repaired a deleted segment by extending the previous one, and the tool restored the deleted file
beside it. Without that file the same ledger passed.

## Runs

On 32 shared cores, with a load average of 35 to 230. The runs saw successive builds.

| Plugin, orderers | Seed | Faults | Rounds | Operations | Result |
|---|---|---|---|---|---|
| raft, 3 | 1 | all | 13 | 14,294 | passed; finding 3 |
| bft, 4 | 2 | all | 5 of 13 | 7,479 | the tool's fault; finding 3 |
| raft, 3 | 3 | damaged file, full disk | 6 of 20 | 9,299 | findings 2 and 3, then the tool's fault |
| bft, 4 | 2 | all | 13 | 8,217 | passed |
| raft, 3 | 4 | damaged file | 25 | 10,482 | passed |
| bft, 4 | 5 | damaged file | 25 | 10,275 | finding 4 |
| raft, 5 | 6 | all | 13 | 10,786 | passed |
| bft, 4 | 7 | power loss, damaged file, full or old disk, restart | 16 | 14,745 | passed |
| raft, 3 | 8 | power loss, damaged file, old or empty disk | 8 | 4,085 | passed |

Recovery after a round took 0.2 to 14.4 s, JVM starts included. No run showed a fork, a lost commit, a wrong read or a changed status.

## A status below the published height

`StorageFaultTest` failed once under `raft`: a restarted peer answered at
height 346 after 347 had been visible. The logs were not kept. By reading: statuses are answered at the
height whose listeners have run, while readiness follows the published height, which is ahead for a
moment. The first fix made a status request wait for the published height. That gap has a test; that it
caused this failure is inferred, and an orderer with a damaged file restarted in the same round.

A second reading went through every message that carries a height, and removed that wait.

| Message | Finding |
|---|---|
| Status | The watcher kept its own height. It now reads the published one, after it has added the watches. |
| Notification | It carried its block's height, but blocks are published in groups, so it could follow a higher answer. It carries the published height, and a peer that is not ready sends none without a verdict. |
| Refusal by a peer that is not ready | It carried the height of the catch-up, and now carries 0. |
| Read, endorsement, report, reference, attestation | Readiness is checked first, and the height is that of a snapshot taken afterwards, or the one that was asked for. |
| Events | They start at the caller's cursor. |
| `GetHead`, `/status` | Lower during a catch-up, and marked as not current. |

`SessionServiceTest` stops a fake ledger between publication and announcement for the first two, and covers
the third. The SDK keeps the maximum, so only the first was visible through it. The original run cannot be
repeated, so its cause stays inferred.

A third reading followed the paths to readiness, and found none that ends below an earlier answer.

| Path | Why it holds |
|---|---|
| The peer's disk is intact | A height is published only after the log's sync, and a start replays the whole log before it serves. A snapshot removes no block. |
| The peer has lost blocks | It needs a quorum of answers from after its start. One is from a correct orderer that accepted the last decision. |
| That orderer has no final block for it yet, for example because a payload is damaged | Its final sequence is below its accepted one, so the answer does not count. |
| That orderer has lost the vote | It is not current until its rejoin is complete and it has the highest head of the peers. |
| The orderers have changed | Each update starts a new round. |

`SynchronizerTest.peerIsNotReadyBelowABlockThatTheQuorumHasOnlyAccepted` scripts the third and fourth, and passed without a change.
`rejoin-bft.pml` and `rejoin-raft.pml` cover what a complete rejoin means. Release 0.2.0 had a second way to a lower height, which is
[fixed](bugs/ready-below-confirmed-height.md).
