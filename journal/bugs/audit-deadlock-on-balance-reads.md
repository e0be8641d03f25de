# The audit deadlocked on reads of balances

**Found by** the first run of `tools/bench/scripts/time-customers`. Both of its audits, on 4 cores, were idle for 8 minutes.

**Cause.** `audit --history` checks a block's reads with a parallel stream. A read of a balance first waits for the pending
payments: one thread in a future, and the others at a monitor. The payments were queued in the same common pool. The pool
counts threads at a monitor as active, so it started no spare thread for them.

**Fix.** Ordered check queues run on threads of their own.

**Test.** `CheckQueueTest`, seen failing with a timeout.
