# The balance index

**Problem.** A balance is in no shared state, so each guard's peers must sum its payments themselves: exactly at any snapshot's height, for a million accounts,
at a bank that reads about 33,000 payments a second on 2 cores, and with every kind of recovery that the reference index has.

| Design | Result |
|---|---|
| A hash table in memory, with checkpoints | Not built. A start and each checkpoint would grow with the accounts. |
| A second state store with absolute sums | Not built. Each payment needs a read first, no block can be applied above a gap, and it needs a recovery of its own. |
| Runs of differences, in the reference index's files | Chosen. A commit only adds, a start reads only headers, and flush, merge, repair, copy and backup are written once. |

**What differences cost.** They are not idempotent. Reference runs of two peers may overlap, but sums would count twice, and a run cannot be cut, because an entry does not say which
blocks it sums. Equal boundaries at all peers would avoid that, but a clean stop flushes at any height. So a copied run removes those that it overlaps, and the new gap is
filled like any other. Two sources could then remove each other's runs forever, so the last source is asked first. A repair must keep the peer ready, so it widens its staged span
until that ends at boundaries of its own runs.

**Decryption** has its own thread after the commit. Stage 1 would also decrypt invalid transactions, and validation would hold keys. The price is that an endorser can wait for one
block's decryption. If that shows in a profile, start at the end of stage 2, which overlaps the fsync. A transaction that does not require the member is skipped after three fields.

**Missing keys.** An entry has a bit for each missing key, and the header has their union. A count of omitted payments was the first idea: subtracting a later block could cancel it to 0 after a
partial repair. When a key arrives, the run is repaired like a damaged one. Such runs are not merged with earlier ones, so the repair needs no older blocks.

**A bug that only the system test found.** After the key had arrived, `accounts` at an earlier height stayed unavailable on an idle ledger. The runs were repaired, but the sums of the recent blocks, which a look-up
subtracts, still had the bit. They are now read again.

**A hole in the old service.** It gave runs to any node of the member, orderers included, and also while it was halted on a discarded chain. It now needs a peer as its caller, and must have caught up.

**Cost.** One run of `bench validate` at the bank of three members, on 92,000 timed transactions of the harvest mix over a million uniformly chosen accounts. The machine was heavily loaded, and the compiler had not finished.

| Thread | CPU µs per transaction |
|---|---|
| `balance-index` | 2.76 |
| `balance-flush`, `balance-merge` | 0.07, 0.02 |
| Stage 1 with the prefetch, stage 2, commit | 9.08, 2.76, 1.82 |

With three members, every transaction requires the bank, so none is skipped. The run was too short for a merge. Not measured: look-ups, merges, restarts with a large index, and 10,000 accounts against a million.
