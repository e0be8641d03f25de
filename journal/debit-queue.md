# A queue and a bound for reservations

**Problem.** A blocked debit had no position and no notification: a large one waited 12.8 s behind small ones, and each `KEY_BUSY` cost a second.
A member could also stack endorsements of a correspondent account, never submit them, and so hold its funds or find its balance.

**Queue.** `DebitQueue` is advisory. Every debit still passes `ReservationTable.isCovered`, and the queue changes a table only by a discard, so the overdraft rule and
`AccountModel` are unchanged. The seeded runs of `ReservationsTest` go through the queue, half of their debits with a limit.

| Bound for a member that is no guard | Result |
|---|---|
| A share of the balance | Rejected: the refusal measures the balance. |
| N pending debits | Rejected: it measures up to N times the limit. |
| A window that grows with valid payments | Not built: each burst would wait for several commit latencies. |
| A private table for each debit of an offender | Not built: an honest member would conflict on every attempt at a busy account. |
| The sum of its pending debits is at most the contract's public limit | Chosen. It learns no more than one payment tells it. The evaluator takes the limit from the `requireAtLeast` step, so neither the API nor the pipe changed. |

**Wrong guesses.** A test has a rival that asks for the whole balance every 100 ms and never submits, and a payer with 1,200 chances to pay.

| Rule | Payments |
|---|---|
| A queue, and a budget for discards | 50. The rival never reserved: it queued many debits, and let each turn expire. |
| Also a charge for unused turns, and no position for a debit above the limit | 199. Debits that were told to expect a rejection still held funds. |
| Those hold nothing for a non-guard | Above the test's 1,020 |

Lapses count only if another member was waiting or in flight, since a starved but honest client also misses turns.

**Measurements.** `run-hot-account 2000 15 3 --block-timeout-ms 350` on 8 shared cores, at a load average of 20 to 40 on 32. Each version had one cluster; they did not alternate run by run.

| Version | p99 without a fault, ms | p99 with a kill, ms | Ordered attempts with a kill |
|---|---|---|---|
| Without the queue | 1,260 | 1,269; 1,003; 1,379 | 1.015; 1.048; 1.032 |
| With it | 692 | 473; 1,448; 715 | 1.013; 1.091; 1.028 |

The run with 1,448 ms misses both targets, 1 s and 1.05. It began as the killed peer returned. Suspected, and not confirmed: the SDK moved between the cold first peer and the second,
and each move costs a commit latency of conflicts. At load averages of 70 to 160, both versions had a p99 of 1.5 to 5 s, up to 1.4 attempts, and unsettled debits; the balance was right in every run.

**On an idle machine.** `run-hot-account 2000 12 2 --block-timeout-ms 350` on 32 cores, 038bf539 and 4015fbb5 in turn, three clusters each. All passed the audit, and every account ended at 0.

| Version | p99 without a fault, ms | First kill: p99; attempts | Second kill: p99; attempts |
|---|---|---|---|
| Without the queue | 1,188; 1,158; 1,316 | 1,292, 1,158, 1,115; 1.027, 1.026, 1.032 | 1,283, 1,232, 1,147; 1.078, 1.068, 1.064 |
| With it | 662; 676; 1,126 | 719, 714, 722; 1.028, 1.026, 1.027 | 764, 1,020, 895; 1.075, 1.047, 1.065 |

One failover meets both targets. A run that also has the killed peer's return misses one of them each time, so load was not the cause. One run without any fault missed the p99.

**Not done: spreading a bank's accounts over its peers.** A bundle has debits of many accounts, so routing by account needs an endorsement from each of the bank's peers
in nearly every bundle. The bank's own client does not know the account before the execution. It has not been measured whether the first peer limits a bank.
