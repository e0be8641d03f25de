# The overdraft rule in a model

**Problem.** Validators cannot see a balance, so safety rests on an argument about in-memory tables at the bank's peers. The format also departs from the
argument's original form, to save bytes: an endorsement states one table ID and one height for all its debits, plus a generation for each discarded table.

**Model.** `AccountModel` has one account, its validator and two peers, without product code. A schedule has 200 steps: endorsements on stale snapshots, repeats, restarts,
timeouts, debits without a table, flags of stage 1, reordering, duplicates and expiry. `OverdraftRuleTest` runs 10,000 seeds; these counts are from `-Dfuzz.scale=30`.

| Rule that is weakened | Schedules of 300,000 that overdraw |
|---|---|
| None: reservations, exclusive debits, stateless counter | 0, 0, 0 |
| A table's height can fall | 14,845 |
| A restart keeps the table's ID | 38,116 |
| A discard keeps the ID | 37,352 |
| A single reservation times out | 22,580 |
| A repeated endorsement is not checked | 3,708 |
| A flag of stage 1 releases | 5,438 |
| A verdict above the table's height releases | 11,252 |
| A debit of zero bypasses the table | 4,139 |
| A debit without a table keeps `last_table_id` | 5,705 |

**One statement per endorsement is safe,** on three conditions. The endorser meets them, by reading.

1. The stated height, that of the request's snapshot, is at most the height of each table. A lower one only causes conflicts.
2. Every debit of the subset passes through its table, also one without a net outflow. Validators give it the endorsement's ID anyway. With a new height it would
   make that ID the last again, and so revive the table's older debits, which have not counted another table's.
3. A table that is dropped and created again has the same ID, so all its debits must have a verdict or have expired at or below every height that the peer still accepts.
   The model has no such drop; `ReservationsTest` runs the code that does.

**Conflicts.** 12,000 equal debits at 200 a second drain one account, at a commit latency of 250 ms. Each is attempted once.

| Scheme | Conflicts |
|---|---|
| Reservations at one peer | 0 |
| Reservations with one failover | 40 |
| Reservations at a random one of four peers | 9,031 |
| Stateless counter, W = 256 | 961 |
| Exclusive debits | 11,760 |

Reservations win, provided that the SDK sends an account's debits to one peer. The counter needs no routing, but serializes the last 1,024 debits, and
which debits run alone shows rivals roughly what the balance is.
