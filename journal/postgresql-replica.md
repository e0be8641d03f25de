# The PostgreSQL replica

## Problem

Members want the ledger in SQL. Events omitted the opening state, and a simple consumer that inserted row by row reached 3,700 events/s.
The target was to follow 12,000 tx/s within 2 s, exactly once; the goal was 50,000.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the schema comes from | The contract declares record types as plain data, which also cross the sandbox's pipe | SQL in the contract: a JAR could run anything in a member's database. Inferring columns from JSON: a forged record would change the schema. |
| Writing | Net changes per key in memory, `COPY` into a temporary table, one merge per table and kind of change | Several connections: PostgreSQL disables two-phase commit by default, so readers would see tables at different heights. |
| Exactly once | The height commits with the rows, under a session lock and a condition on the old height | Idempotent upserts alone: a payment is an addition. |
| A second replicator | It stands by | Refusing: a restarted one would fail while its predecessor's session lingers. |
| Upgrades | Read the changed types again from the state at the replica's height. The first load is the same code. | Only `ADD COLUMN`: rows that do not change again would keep NULL where the new formatter has a value. |
| NUL | `␀`, with an escape for that symbol | Dropping or replacing it: two keys could become one primary key. `bytea`: no longer text. |
| A record that fits no column | Its key goes to `_undecoded` | Failing: any member could stop all replicas with a 3 KB site name or `1e999999`. |

## Measurements

`cli/benchmark/run-feeds`, PostgreSQL 15 with `shared_buffers=1GB` and fsync, 120,000 keys, the default workload, on 8 cores that were shared with other work.
The recorded 79,000 transactions repeat, so the index pages were cached; a table of 40 million rows will be slower.

| Run | Load on 32 cores | Result |
|---|---|---|
| 12,000 tx/s | 56 | The cold process was up to 11 s behind, caught up at 17,000 to 23,600 tx/s, and then stayed within 0.42 s. CPU per transaction: 45 µs in the replicator, 39 µs in its database session. |
| 12,000 tx/s | 136 | Starved, and still not compiled after 50 s: 1,000 to 2,100 tx/s, at 370 and 69 µs. |
| 50,000 tx/s | 139 | The same: up to 7,100 tx/s, at 137 and 49 µs. |
| The opening state | 80 | 6.9 s and 13.8 s of CPU, with the start of the JVM and the indexes |

One database session at 39 µs allows about 25,000 tx/s, so the goal is missed by half. Reaching it needs several sessions, or fewer indexes.
The other options were not built, so they have no figures.

Catching up over blocks of one transaction was slow on a loaded host, at 25 to 200 tx/s: each block with a secret cost one call to the peer, in series.
[Small blocks now share that call](small-block-catch-up.md).

## Wrong guesses

- The tests' server took a free port from the kernel and released it before `initdb`. Under load an outgoing connection took it in between. A
  bound socket now reserves it.
- A missing JAR first ended the command, because the SDK reports it as a rejection. Peers can get a JAR after its approval, so it now waits.
