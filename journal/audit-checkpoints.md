# Audits of an old ledger

## Problem

The audit always started at the genesis, and kept every changed key and every block's flags on its heap.

## Options

| Option | Assessment |
|---|---|
| Start from a peer's snapshot | The audit would trust the code that it checks. |
| A log-structured store in the audit | Writes less, but is a second store to get right. |
| **Passes, with one sorted state file between them** | Reuses the reader of the initial state. Each pass rewrites the whole state. |

A checkpoint is that file, with the window's IDs and references, the admin keys and the recorded
delegations. The grain invariants keep nothing that the state does not give again.

Continuing costs one pass over the state plus the new blocks. The heap holds the window at an estimated 300 bytes
a transaction, which is 1.5 GB at 100,000 tx/s.

On a busy shared machine with 4 threads and a heap of 4 GiB, the audit re-validated about 55,000 generated
transactions a second; a third of the CPU time was garbage collection, and a fifth searches of the state.
That ledger has no grain records and no valid delegations, so those checks are not in the figure.
