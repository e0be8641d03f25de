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

## The last cents

**Problem.** The p99 of `run-hot-account` at the first kill had risen from about 720 to 1,010 ms, and [sticky routing](debit-routing.md) was suspected. That guess was wrong.
Traces showed that a failover costs its debits at most about 850 ms. The slower ones were all rejections at the moment when the account ran empty, also in runs without a fault. Their share varies from run to run around 1%, so the p99 jumps.

| Cause | Change |
|---|---|
| The first blocked debit held the remainder, a random amount below its own. Every smaller waiter, up to half of them, was neither covered nor rejected by the next block. | For 0.1 s, later debits can take that remainder. |
| If most of a bundle was refused, the SDK executed the rest again, to save bare hashes. Their reservations stayed until a discard, 0.9 s later. | A debit is always submitted. It costs 33 bytes for each refused operation of that bundle. |

The first change alone made the tail worse, since it produces exactly such bundles. That showed only in the maximum, and was found after it had landed.

The runs below had no fault, lasted 6 s, and had all processes on 4 cores of a shared host, at load averages of 4 to 67. Each row is two clusters of six runs, in turn, except the third.

| Version | p99, ms: lowest, median, highest | Runs with a p99 over 1 s | With a maximum over 1 s |
|---|---|---|---|
| Neither change (68c0dcf5) | 546; 1,162; 1,893 | 7 of 12 | 12 |
| Only the second | 528; 729; 1,449 | 3 of 12 | 11 |
| Only the first (one cluster) | 608; 682; 1,534 | 2 of 6 | 6 |
| Both | 568; 625; 6,358 | 2 of 12 | 2 |

The last row's two slow runs were in one cluster, while a build started on the host. The first of them had a p50 of 4.7 s.

**On an idle machine.** `run-hot-account 2000 12 2 --block-timeout-ms 350`, ca7bd121 and 76b9eb51 in turn, three times two clusters on 16 cores each. [The new figures](../docs/reference/performance-single-machine.md#one-hot-account) compare with these of ca7bd121:

| Run | p99, ms | Highest maximum, ms |
|---|---|---|
| No fault | 675; 1,292; 1,177; 895; 660; 418 | 2,394 |
| First kill | 745; 960; 738; 587; 830; 900 | 2,032 |
| Second kill | 1,372; 679; 925; 806; 926; 962 | 2,244 |

## An account that credits keep refilling

If credits cover only a part of an account's debits, the rest time out as `CONFLICT`. By reading: each credit stays in the balance until the debit that it covers has committed, so the balance does not fall below about a commit latency of credits.
The owner's peer therefore finds a small debit covered, and a rejection would be false. The bank's queue serves it at the rate of the credits. Such a debit now [ends after 5 s](bugs/refilled-account-times-debits-out.md).
