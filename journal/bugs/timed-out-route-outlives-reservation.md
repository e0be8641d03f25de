# A route that timed out outlived its reservation

A developer (a model) found this by going through the gateway's and the SDK's queues, maps and caches. It was not shown to exhaust a heap.

**Cause.** At a request's timeout, `BlockingCalls` answers 503 and interrupts the route's thread. That response released the request's memory
budget. But a `join` on the SDK ignores interrupts, and a status or a reference is looked up for 10 s. With `Timeout-Seconds: 1`, such
threads and their requests could take about eight times the budget.

**Fix.** The reservation lasts until the thread ends (`Responder.deferRelease`). The response is as prompt as before.

**Cost.** While such routes hang, the gateway refuses further requests sooner.

**Test.** `BlockingCallsTest.routeKeepsItsReservationAfterATimeoutUntilItEnds`.

**Read, and found bounded.** Batches, event streams, the result encoder, the token and enrollment caches, the SDK's admission queue, timers, height
waiters, key turns, status watches, cancellations and unresolved operations. A request that a peer does not answer keeps its operations
reachable for up to 10 s after their outcomes. Only the stream's send buffer of 16 MiB and the in-flight limits bound that.
