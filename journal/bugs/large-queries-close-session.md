# Concurrent queries with large results got 503

**Found by** a model's [measurement](../member-budgets.md). On real processes, 16 of a batch of 32 lists of 2 MiB failed.

**Causes.** A peer evaluated queries however much waited for the client, and closed the session at 32 MiB. It also failed the queries that did
not fit into a response as `OVERLOADED`, although the SDK, not their callers, had batched them.

**Fix.** In both cases the peer answers `UNAVAILABLE` for the query, which the SDK repeats after 100 ms. All 32 now get 200. Holding such
requests at the peer would have needed another queue, with its own timeout.

**Cost.** That delay, and at times a result that is computed twice.

**Test.** `SessionServiceTest.answersAllConcurrentQueriesWithLargeResults`.
