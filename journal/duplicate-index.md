# The window of IDs and references

## Problem

Validators must remember the references of the expiry window as well as its IDs. At 100,000 tx/s, 1,000
blocks hold 5 million of each. A start rebuilt the index by hashing every ID of the window again.

## Layout

| Option | Assessment |
|---|---|
| Tables by expiry height, as in 0.1.0 | A reference has no expiry height, and the tables rehash as they grow. |
| Keyed 96-bit fingerprints, all in memory | About 270 MB for 5 million transactions, and status requests need the verdicts too. |
| **Generations in ledger order, with 16 hash bits in memory and whole keys in a file** | 80 MB. A new transaction probes about two generations. |

A reference with the oldest allowed checked height probes every generation: 75 at 100,000 tx/s.

## Restart

| Option | Assessment |
|---|---|
| Load old blocks in the background | Not built. One replayed transaction would stall stage 2 until the load ends. |
| Save at a clean stop only | Not built. It does nothing for a crash. |
| **Save each full generation** | Costs 0.05 µs and 85 written bytes per transaction. |

Reopening a ledger with 4 million transactions in its window, in a warm JVM on
[two dedicated cores](validation-without-values.md#method), took 3.9, 5.9 and 4.4 s, and then 1.5, 1.1 and 1.5 s.

That was not enough. On the reference setup a cold JVM still spent 3.6 s opening its ledger, and a
profile on a shared machine put three quarters of that phase in the blocks that the status index had not
sealed. It is now sealed at a clean stop, and four times as often. In that profile, the compilers took
11 of the 23 CPU seconds until the peer was ready.

## The read budget

Under rules version 1, the transaction that overdrew its organization's budget was charged and kept its
ID, so anyone could order it again in every block. Making only a block's first transaction final would not
help, since an orderer can place it second. Version 2 admits a transaction while any budget is left, and
gives every charged one a final verdict. A block can thus read up to twice the budget.
