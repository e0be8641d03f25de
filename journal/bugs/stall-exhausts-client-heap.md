# A stall let large transactions exhaust a client's heap

**Found by.** A tester, which is a model.

**Symptom.** While the only orderer was paused, a gateway with 256 MiB took 320 deals of 25 KB, refused none, and exited with `OutOfMemoryError`.

**Cause.** The limit in flight counts operations, and each deal's result had about 2,000 decoded keys. Bytes were bounded only for operations
that were already `Unresolved`, and that estimate left the decoded keys out.

**Fix.** The results of a client's transactions in flight take at most a quarter of the heap. Beyond that, operations are refused on arrival, or when
their result arrives. The estimate counts the keys, also at a collector.

**Cost.** One pass over each result's keys. Without a stall, a burst of large transactions is refused at the same limit.

**Test.** `OutageTest.resultsInFlightAreBoundedInBytesDuringAStall`.
