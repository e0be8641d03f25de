# Library review, disk errors and fuzzing

The code was read against the source of Ratis 3.3.0, ACCP 2.5.0 and RocksDB's Java binding 11.8.1,
against RocksDB's wiki and pull requests, and against gRPC's source. The gRPC source was a later
snapshot; its keepalive limits were confirmed in the bytecode of 1.85.1. A second pass read the
functions named below in RocksDB's C++ and JNI code (11.8.1), Netty (4.2.17) and gRPC (1.85.1), each at
the tag that the product uses. AWS-LC, BoringSSL, Netty's C code and its HTTP/2 codec were not read.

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

A bft orderer that started on a full disk later stopped with "start() has not been called": its cleanup
resigned through the plugin whose start had failed. Stopping the event loop at the failure fixed that,
but `FailedStartTest` showed that an exception from closing the plugin still replaced the cause.
`NodeContext` now keeps the first failure. Ignoring later fatal errors was rejected, because their
threads would continue after a failed write; they halt the node with the first cause instead.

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

A round of 137 s had another cause. An organization's only peer lost its first block segment, and then
its state before the backfill had run. It waited 2 minutes for a snapshot, which needs a second peer of
its organization. Another peer's rebuild in that round was unrelated. Such a peer now backfills its
closed log and replays it. Accepting a snapshot from other organizations alone was rejected, because
it weakens the trust rule. The test in `PeerNodeTest` failed after 132 s before, and passes in 1.3 s.
One run each, on a loaded machine.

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

Ratis ignores a failed truncation; see [bugs/raft-failed-truncation.md](bugs/raft-failed-truncation.md).

### A damaged `raft-meta`

The file holds the term and the vote as text, without a checksum. With one orderer that had led term 1:

| Content | Result before the change |
|---|---|
| Empty | The start failed with the remedy. |
| Term 0 or -7, and no vote | The orderer was elected in term 1 again. |
| Term 90,000 | Accepted, although the rejoin rule requires that a quorum held the term before. |

In a larger network the rejoin rule fences a lowered term like an old disk, unless an operator vouches.

| Option | Result |
|---|---|
| Compare the term with the last entry of the log | Misses a vote in a term without entries. Not built. |
| Keep a checksum of `raft-meta` | Ratis writes it on its own threads, so a crash would look like damage. Not built. |
| Keep term and vote in an atomic file, and write `raft-meta` from it at each start | Chosen. It adds one fsync per term or vote, and two for a candidate. Not timed. |

A damaged or missing `vote` file stops the orderer with the remedy. The Raft fixture was regenerated.

## RocksDB

| Checked | Finding |
|---|---|
| Recovery without the write-ahead log | Pull request 9338 says that a prefix of the writes is promised only with `atomic_flush`. It is now set. No failure was seen without it, and no test covers it. |
| Background errors (`ErrorSeverityMap`, `DelayWrite`) | The first pass concluded that each makes the store read-only. That was wrong: a compaction without space is a soft error, writes continue, and at 36 files they wait without a limit. `RocksErrorListener` now fails the next write. `RocksStateStoreTest` reproduces the unreported error, but not the stall. |
| `close` | Ignores errors. The flush before it reports them. |
| Iterators | `status` is checked, and the upper bound's slice outlives the iterator. |
| Snapshots | Use after release is undefined. `PublishedState` counts references, and the store stays open while a reader remains. |
| Paths (`rocksdb_open_helper`) | JNI passes modified UTF-8, so a character above U+FFFF gave "No such file or directory". Such a path is now refused by name. Tested. |
| Close order (`closeDatabase`, `releaseSnapshot`, `~SstFileWriter`) | The JNI code checks no handle. We close iterators, snapshots, database and options in that order. An unfinished table is abandoned safely. |
| Buffers (`WriteBatch`, `Slice`, `get`, `key`) | All copy, and a failed `get` throws. |
| Syncs (flush, compaction, ingestion, manifest) | Each syncs its file, and the first three their directory. |
| Bulk load (`SstFileWriter`) | `Finish` syncs. Keys out of order gave a generic error; a snapshot's chunks are now checked for order. |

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

## Netty

The project holds no `ByteBuf` itself. One run of the transport and peer tests with paranoid leak
detection logged no leak.

| Checked | Finding | Change |
|---|---|---|
| Compression (`MessageDeframer`) | gRPC accepts gzip by default. The quota counted the compressed bytes, and an event loop expanded up to 16 MiB. | Refused in both directions. The server's side is tested. |
| Buffered frames (`NettyServerStream`, `CompositeReadableBuffer`) | Up to 1,000 small frames of a stream each retain the buffer that they arrived in. The quota counted only their payload. | From the third on, a fragment counts as at least 16 KiB. Tested at the quota, not on a connection. |
| Response size | One lying source could answer 12 parallel requests of a catch-up with 64 MiB each. | At most 16 MiB each. Tested. |
| An `Error` in a loop (`EpollIoHandler`, `SingleThreadEventExecutor`) | Netty logs it and ends the loop, whose connections then hang. | The node stops. The test ends a loop by a shutdown. |
| TLS lifetimes (`SslHandler`, `OpenSslContext`) | A handler releases its engine, an engine retains its context, and a finalizer releases the context. | None. An explicit release could race with a connection attempt. |
| Key material | Not cached, so a renewed certificate is used. | None. |

### Direct memory

Direct memory is limited to the heap's size, and at that limit whichever connection allocates next
fails. Each figure below is one run on loopback with one event loop, read from the JVM's buffer pool.

| Case | Heap | Before | After |
|---|---|---|---|
| 10 organizations each leave 10 requests incomplete at 3 MiB; another then sends 5 of 2 MiB | 256 MiB | `OutOfMemoryError`, and no end within 35 s | 114 MiB, and all 5 answered |
| The same | 1 GiB | 402 MiB | 298 MiB |
| A source in another process answers 8 parallel requests with 16 MiB each | 128 MiB | `OutOfMemoryError`, and no end within 35 s | 18 MiB, and the source is dropped |
| The same, with just under 4 MiB each | 128 MiB | 28 MiB | 46 MiB, on an unchanged path |

| Option for requests | Result |
|---|---|
| One limit for the server | Two organizations could fill it and exclude the orderers. Not built. |
| A fixed share for each organization | Below one batch in a large network. Not built. |
| Past a threshold, an equal share among the callers that hold bytes | Chosen. Requests of up to 4 KiB bypass it; larger ones take one lock per frame, which was not timed. |

The threshold is at least 32 MiB, and the pool retains about a third more than is counted. With a heap
of 88 MiB and 8 event loops, three callers therefore still exhausted it. The quotas also omit requests
of up to 4 KiB, handshakes in progress and messages that a handler has not requested.

A download now accepts 4 MiB per part, and requests a larger part again, at most two at a time. Fewer
calls per source would have slowed every catch-up. This slows only those with parts above 4 MiB, and
was not timed. Descriptions, manifests and summaries can still have 64 MiB, one per source at a time.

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

### Behind correct checksums and signatures

These tests mutate content and then compute its checksum, hash or signatures again. The long campaign
used `-Dfuzz.scale=30 -Dtest.heap=256m`. Every finding is fixed.

| Content | Test | Finding |
|---|---|---|
| bft messages of one signer, in a running cluster | `ReplicaFuzzTest` | |
| Batches and proposed values | `MessageFuzzTest` | |
| Signed blocks through their commit, approved configurations with their policies | `DecoderFuzzTest` | |
| A proof's signed statement | `ProofVerifierTest` | |
| Snapshot manifest, chunks and window | `SnapshotFuzzTest` | Each threw an exception that the start does not handle. The snapshot is now discarded. |
| Peer's block log, configuration history, backfill file, state manifest and savepoint | `LedgerFuzzTest` | A block and the backfill file threw without a file name or a repair, and a failed rebuild without a remedy. |
| Status index | `LedgerFuzzTest` | An index error, or `UNKNOWN` without a rebuild. |
| State tables | `SortedRunStateStoreTest` | An index error. A hash index without a free entry caused an endless loop. |
| Report index runs and manifests | `ContractIndexesTest` | An index error. Reading a term also copied the rest of its run. |
| Decision file | `DecoderFuzzTest` | An unknown flag threw an undocumented exception. |
| Orderer's headers with ordering metadata, payloads, configurations and equivocations | `StoreFuzzTest` | Each stopped the start without a file name. |
| bft write-ahead log and decisions | `ReplicaFuzzTest` | An exception without a file name. |
| Raft vote file and log base | `VoteFileTest`, `LogBaseTest` | A negative base was accepted, which reading the code showed. |
| A replay's stripes; a snapshot source's responses on a connection (scale 10) | `RecoveryFuzzTest`, `SnapshotDownloadTest` | |
| The backup's read of the configuration history (scale 10) | Removed in 0.4.0 with that reader | An exception that named no directory and no remedy. |
| The gateway's bodies, queries and token files (scale 10) | `RequestParsingTest`, `AuthenticatorTest` | A damaged expiry threw an exception without a file name. |
| Grain records, from 10,000 random values each | `RecordFuzzTest` | |
| Blocks as the audit reads them | `FileFuzzTest` | |

Reading the code found one more: a source could list 170,000 snapshot heights, among which a
recovering peer chose in quadratic time. Such a source is now dropped (`SnapshotDownloadTest`).

Well-formed but wrong content behind a correct checksum is accepted, such as another value in a state
table. The tests do not claim otherwise.

The rows at scale 10 ran with the default heap.

Not fuzzed: the gateway's paths and headers; block summaries and the initial state's hash list on a
connection; a compaction of mutated tables; an orderer's ordering after it started from mutated
records; and, behind their checksums, the formats of Ratis and RocksDB.
