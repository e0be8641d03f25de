# A wrong expiry height made a committed transaction `expired`

**Found by** a tester (a model), by reading.

**Cause.** Given an expiry height, a peer searches old blocks only within that height's window. `getStatus`, and so `status` and the
gateway, passed on the caller's number. One that was too high gave `pending` instead.

**Fix.** `getStatus` asks for a search of the whole ledger in the same request. Its verdict wins, and `PENDING` and `EXPIRED` need
it to be complete. The SDK's own watches know the true height, and keep the cheaper search.

**A height that is too low** still made a transaction `expired` that was not ordered yet. The ID is a hash, and no node need have seen its
proposal, so no peer can check the number. A bare number therefore never gives `EXPIRED` now. A `TransactionHandle` does: the client makes it
from the proposal, and its text has a checksum, so a mistyped or mismatched height is refused.

Rejected: putting the height into the ID. That changes the ID's hash in validators, the audit and proofs, and shortens it.
Letting the endorser remember each ID's height fails at its restart.

**Cost.** A second search per call without a handle. While no own peer has all blocks, an undecided transaction is then `unknown`. A program that waits
for `expired` must ask with the handle.

**Test.** `LaggingPeerTest.wrongExpiryHeightHidesNoVerdict` and `tooLowExpiryHeightExpiresNoTransactionThatCanStillCommit`.
