# Audits of an old ledger

## Problem

The audit always started at the genesis, and kept every changed key and every block's flags on its heap.

## Options

| Option | Assessment |
|---|---|
| Start from a peer's snapshot | The audit would trust the code that it checks. |
| A log-structured store in the audit | Writes less, but is a second store to get right. |
| Passes, with one sorted state file between them (built first) | Reuses the reader of the initial state. Each pass rewrites the whole state. |

A checkpoint was that file, with the window's IDs and references, the admin keys and the recorded
delegations.

Continuing cost one pass over the state plus the new blocks. The heap holds the window at an estimated 300 bytes
a transaction, which is 1.5 GB at 100,000 tx/s.

On a busy shared machine with 4 threads and a heap of 4 GiB, the audit re-validated about 55,000 generated
transactions a second; a third of the CPU time was garbage collection, and a fifth searches of the state.
That ledger has no grain records and no valid delegations, so those checks are not in the figure.

## Runs that are verified on use

That choice was wrong: at 400 million keys, an audit from a checkpoint cost as much CPU time as the first, and its index
took 3 bytes of heap per key. So the audit now has the log-structured store, in about 700 lines.

| Question | Rejected | Chosen |
|---|---|---|
| Trust in `initial-state.bin`, which the peer can write | A checksum per page | A Merkle B-tree with SHA-256, whose root is in the checkpoint |
| Reads | A mapping: with a readahead of 8 MiB, each fault reads that much | Positional reads of 2 KiB |
| Opening check | Repeating it | The checkpoint holds the sums of the stocks. |
| Filters for the upper runs | Not built | Each run is over twice as large as the next, so there are few. |

Three alternating runs on 4 cores of an otherwise idle machine, with 40 million keys and up to 325,000 transactions, of which
the checkpoint covered 75,000:

| | Before | After |
|---|---|---|
| From the checkpoint, s | 15.0; 16.6; 17.3 | 7.5; 7.0; 6.8 |
| From the genesis, s | 15.2; 16.3; 16.8 | 17.9; 19.3; 17.9 |
| From the genesis, CPU s | 56; 60; 63 | 60; 63; 59 |

The first audit is slower. It hashes every page twice more, and only the later version had to read the initial state from the disk
in these runs. Damage to a checkpoint now shows only when a page is used.
