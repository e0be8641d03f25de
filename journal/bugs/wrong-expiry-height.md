# A wrong expiry height made a committed transaction `expired`

**Found by** a tester (a model), by reading.

**Cause.** Given an expiry height, a peer searches old blocks only within that height's window. `getStatus`, and so `status` and the
gateway, passed on the caller's number. One that was too high gave `pending` instead.

**Fix.** `getStatus` asks for a search of the whole ledger in the same request. Its verdict wins, and `PENDING` and `EXPIRED` need
it to be complete. The SDK's own watches know the true height, and keep the cheaper search.

**Impossible to fix.** A height that is too low still makes a transaction `expired` that is not ordered yet. The ID is a hash, and no
node need have seen its proposal, so only the caller knows the true height.

**Cost.** A second search per call. While no own peer has all blocks, an undecided transaction is `unknown`.

**Test.** `LaggingPeerTest.wrongExpiryHeightHidesNoVerdict`.
