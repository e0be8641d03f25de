# The read budget

## Problem

Orderers limit a block's bytes and transactions, but not the state that it reads. A range of 40 bytes
names 10,000 rows, and a point read of 20 bytes copies a value of 250 KiB. A member that controls its
own peer needs nobody else for that, since the identity contract takes one endorsement.

`ReadCostBenchmark` times single blocks from submission to commit, three of each, on a million keys with
the default limits. The JVM saw 2 processors of a machine whose load average was 80 to 140 on 20 cores,
so only the ratios to the first row mean much.

| Block | Before, ms | After, ms | Valid after |
|---|---|---|---|
| 2,000 x 4 point reads | 92, 56, 52 | 84, 59, 41 | 2,000 |
| 2,000 x a range of 10,000 rows | 10,005, 7,109, 10,217 | 180, 59, 55 | 4 |
| 16 x 5,000 ranges of one row | 915, 966, 1,224 | 29, 22, 19 | 0 |
| 16 x 12,000 point reads | 456, 314, 444 | 229, 215, 81 | 3 |
| 2,000 x 64 point reads of 250 KiB | 5,578, 4,716, 4,200 | 51, 48, 91 | 2 |
| 2,000 x a range of 64 rows of 250 KiB | 6,642, 6,503, 6,959 | 30, 20, 11 | 2 |
| 2,000 x a range over 100,000 deleted keys | 66,504, 45,392, 53,110 | 22, 48, 32 | 648 |

## Options

| Option | Verdict |
|---|---|
| One budget per block | The first member in the block spends it for all. |
| Orderers cut blocks by a declared cost | Needs a field in bundles, batches and certificates, and the work only moves to more blocks. |
| A cost limit per byte of the transaction | Stateless, but an honest scan would have to pad itself. |
| A budget per creator, in stage 1 | Stage 1 knows neither value sizes nor duplicates, so a rival could spend it with replayed copies. |
| A budget per creator, in stage 2, with a final flag | A lying orderer could hold back a member's transactions and order them together, to fail them. |
| **The same, leaving the ID unused** | Chosen. The worst that others can cause is a resubmission. |

The prefetch runs before the budget is known, so it has its own local limit, and stage 2 reads the rest.

## A wrong guess

Rows and bytes were expected to be the whole cost. Deleted keys were the worst case, and no validity
rule can count them, because each peer merges them away at its own time. The budget alone would have left
648 ranges of 25 ms each, or 16 s (computed). `RangeCache` makes a block scan each interval once.

## What remains

- One pass per block over all unmerged deleted keys in its ranges: 20 to 50 ms per 100,000 here.
- Decoding 4 MiB of key tables, which precedes the budget and is limited like any other bytes.
- A member can spend its budget in every block, which costs about as much as a full ordinary block.
