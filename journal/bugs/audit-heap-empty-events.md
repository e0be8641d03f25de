# Empty events exhausted the audit's heap

Found by a tester (a model). 24 MB of one member's valid transactions did not fit into 768 MiB.

**Cause.** An event of 2 bytes took about 70 once decoded. The read-ahead had a fixed size, and deferred
checks retained transactions by count.

**Fix.** Events are counted instead of decoded. The read-ahead is at most 1/256 of the heap, and deferred
checks complete after as many bytes.

**Cost.** Less read-ahead below 4 GiB of heap. The effect on speed was not measured.

**Test.** `FaultyMemberAuditTest.blocksOfEmptyEventsFitASmallHeap`.
