# One request of batched proposals exhausted any peer's heap

**Found by** a tester, which is a model, on real processes. A request of 1.8 MB held 250 atomic proposals, each of which read 20 MB of receipts and called an installed contract. The peer exited with an `OutOfMemoryError`.

**Cause.** To form a batch, a proposal's call of an installed contract starts the next proposal on the same stack. Each retained what it had read, and the read budget is that of one proposal.
The batch's own limit counted only the child's messages. Reads before, after or nested in the call had the same effect, and so had results and queries.

**Fix.** All calls of the tasks on one stack, bundled ones too, charge their reads and results to one `GroupBudget` of 16 MiB. No task joins once half is used.
Beyond the whole, every further read fails, and the unfinished tasks run again alone, as after a lost batch. So the outcomes are unchanged.

**Cost.** A group that exceeds the budget wastes up to 16 MiB of reads. Each call allocates one more reader.

**Test.** `BatchedCallsTest.tasksOnOneStackShareABudget`.
