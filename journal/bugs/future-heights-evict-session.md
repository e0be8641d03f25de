# Queries for future heights failed transactions

**Found by** a tester (a model).

**Symptom.** 30,000 queries with distinct future minimum heights made the peer evict the session that other callers'
transactions used.

**Cause.** The SDK polled four times a second for each distinct height.

**Fix.** All waiters share one sequence of requests, each for the next height. Polling for the lowest awaited height
would still have sent one request per call for descending heights.

**Cost.** One small request per block while any call waits.

**Tests.** `CallCompletionTest.futureHeightsShareOneSequenceOfRequests`.
