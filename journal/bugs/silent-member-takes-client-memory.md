# Results that waited for a silent member took a client's whole memory limit

**Found by** a model that read the fix for [a stall's results](stall-exhausts-client-heap.md). The SDK's simulation then showed both cases; no real process has.

**Symptom.** While two members were paused, large operations that needed them filled the limit, and operations for any other member were refused until the requests timed out, after 10 s.
A collector checked its own limit only when a request arrived, so small requests with large results could pass it by any amount.

**Cause.** The count of operations was limited for each organization, but their bytes only in total.

**Fix.** The results that wait for one required organization may take as much as is still free: half for one silent member, and a third each for two. A collector also checks its limit when a result arrives.

**Rejected.** Dropping a result once its endorser is slow would rest on a delay, and execute the operation again and again.

**Cost.** A burst of large operations that all need one member is refused at half the earlier size.

**Tests.** `OutageTest.resultsThatWaitForSilentMembersLeaveMemoryForOtherOperations` and `CollectorTest.resultsAreBoundedInBytesWhenTheyArriveAfterAllRequests`. Both failed before the fix.
