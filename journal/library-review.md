# Library review, disk errors and fuzzing

The code was read against the source of Ratis 3.3.0, ACCP 2.5.0 and RocksDB's Java binding 11.8.1,
against RocksDB's wiki and pull requests, and against gRPC's source. The gRPC source was a later
snapshot; its keepalive limits were confirmed in the bytecode of 1.85.1. The C++ of RocksDB, AWS-LC
and Netty's own source were not read.

## A full disk without a cause

`StorageFaultTest` failed with the exit cause "SegmentedRaftLog: Failed to write log entry". The first
guess, that Ratis exits through `ExitUtils`, was wrong: its server never calls that class. The text is
an error record of Ratis, and the launcher took the last error record as the cause, although other
threads log between the node's message and the halt. It now takes the node's own message.

Three classes had their own copy of the remedy, and the others had none. Now every disk error is a
`FileSystemException`, and `FailureText` adds root cause and remedy. Matching the text of `strerror`
was rejected, because it depends on the locale.

Twelve runs of that test with other seeds, half of them on RocksDB, passed, but their exit messages
showed two more faults. A second thread could halt a peer before its damaged state was discarded, and
so without the remedy. A store that threw its failure again at `close` turned it into "Self-suppression
not permitted". Both are fixed and tested.

## The two-minute stall

Two of three peers had a damaged block that their start needed. Each waited for two organizations to
confirm the flags, and neither served while it waited. The damaged Ratis segment of that round was
not needed to reproduce it.

| Option | Result |
|---|---|
| Serve blocks from a ledger that has not opened | Fails if both lost the same blocks. Not built. |
| Authenticate fetched flags by the next commit hash | That hash covers state changes, so it needs a replay. Not built. |
| Set the segments aside and validate the blocks again | Chosen. The new test in `PeerNodeTest` failed after 136 s before, and passes in 3 s. One run each, on a loaded machine. |

The peer first waits as long as the replay is predicted to take. If that exceeds 2 minutes, it still
stops and asks the operator to copy the file.

## Ratis

| Checked | Finding | Change |
|---|---|---|
| Directory fsync | None, after the rename of `raft-meta`, a new segment or a truncation. A power loss could undo a term or vote. | `RatisDirectory` syncs. This adds one `access` call per log fsync and a few fsyncs per election; neither was timed. The test records the syncs of terms and segments, and does not cut power. |
| Entries read at a start | Counted as durable, though they can be in the page cache only. | The open segment is written and synced again. No test. |
| Missing first segment | The replica started, won the election and never became ready, which stalled the network for the test's 90 s. | The log must continue from its base. Tested. |
| Missing middle segment | The start failed. | The log ends there. Tested. |
| Open segment that ends before the base | Ratis purges only closed segments. | Deleted at the start. Tested. |
| A segment that cannot be opened | Reads as empty, and was deleted. | The start fails with the cause. |
| Failed write of the term, in an election or an append | Only logged, and the term stays in memory. | `getDurableTerm` writes it again or stops the node. The old code also stopped in the test, but only at a later write. |
| `raft-meta.conf` | No checksum, and it overrides the membership. | Deleted at each start. |
| Failed creation of a segment | Reported with the next entry. | None. Tested. |
| Sizes | A value has at most 1 MiB, within the entry and buffer limits that we set. | None. |

Two gaps remain. `raft-meta` has no checksum, so a changed digit gives another term. A failed
truncation is ignored by Ratis, which then closes itself at the next append; the node stops and names
the directory, but not the root cause.

## RocksDB

| Checked | Finding |
|---|---|
| Recovery without the write-ahead log | Pull request 9338 says that a prefix of the writes is promised only with `atomic_flush`. It is now set. No failure was seen without it, and no test covers it. |
| Background errors | They make the store read-only, so the next write stops the peer. |
| `close` | Ignores errors. The flush before it reports them. |
| Iterators | `status` is checked, and the upper bound's slice outlives the iterator. |
| Snapshots | Use after release is undefined. `PublishedState` counts references, and the store stays open while a reader remains. |

## ACCP

| Checked | Finding |
|---|---|
| Message size | Ed25519 throws `IllegalArgumentException` above 1 MiB. A manifest reaches that at about 25,000 window blocks, where 100,000 are allowed, so snapshots and backups would fail. A lying peer's long manifest would stop a recovering peer. Long payloads are now signed by their hash. Tested at the key. Hashing every payload would add a hash to each signature. |
| Loading | It unpacks into the temporary directory. On a full or `noexec` one, nodes used the JDK's Ed25519 without a message. They now log the cause. |
| Native keys | A cleaner frees them. Each thread has its own `Signature`, and both `init` and a failed call reset it. |

## gRPC

| Checked | Finding |
|---|---|
| Server keepalive | Raised to at least 10 s, so the earlier 2 s never applied. The present 30 s does. |
| Retries, proxies, service configuration | All disabled, so gRPC repeats no request. |
| Flow control | A fixed window turns automatic tuning off, as intended. `StreamWriter` bounds what gRPC would buffer without limit, and serializes calls. |

## Decoders

The long campaign ran with a heap of 256 MiB: `fuzz.scale=30` for `FileFuzzTest` (20 for RocksDB),
`MessageFuzzTest` and `ValidatorFuzzTest`, and 100 for the others. The mutations are random, without
coverage guidance.

| Decoder | Test | Finding |
|---|---|---|
| Proposal, result, bundle, batch, header, block, genesis, update, policy text | `DecoderFuzzTest` | |
| The audit's transaction decoders, against the peer's | `ValidatorFuzzTest` | |
| Log segment, offsets, state file, snapshot chunk, atomic file (snapshot manifest, log base, backfill) | `StorageFuzzTest` | |
| State tables and their manifest | `SortedRunStateStoreTest` | |
| Orderer messages, in a running cluster | `MessageFuzzTest` | |
| bft messages, whose parts its log records share | `MessageCodecFuzzTest` | |
| Raft messages and segments | `RaftMessageCodecTest`, `SegmentRepairTest` | |
| Proof, with a correct checksum | `ProofVerifierTest` | |
| History | `HistoryCheckerTest` | |
| Report index file, page cursor | `ChecksummedFileTest`, `PageCursorTest` | |
| Output of a contract's process | `MessageReaderFuzzTest` | A bad descriptor threw an exception that the peer does not handle. Fixed. |
| CSV, workload, hosts file, member bundle, proposal file | `InputFuzzTest` | |
| Status index, RocksDB directory, the audit's log and state readers | `FileFuzzTest` | |
| `node.yaml`, keys, certificates, approval, `updates.bin` | `FileFuzzTest` | Bad text gave "Input length = 1" and no file name. A certificate name with invalid UTF-8 threw an unchecked exception. Both fixed. |

Not fuzzed: the grain contract's records, which only the contract writes; the gateway's requests and
token files; and content behind a correct checksum or a quorum's signatures (index runs, savepoints,
ordering metadata, the fields of a manifest).
