# A proposal that was copied from a block gave its rejection's message

**Found by** a tester, which is a model, by reading. A test of the endorser showed it; no real process has.

**Symptom.** A confined identity with its own protocol client could send a clerk's signed proposal from a block to an own peer, within the expiry window. The peer took the caller for the clerk,
and answered with the plain message of the rejection, which can state a balance. Proposals with a secret argument were safe, since they need its opening.

**Cause.** A proposal's signature was taken as proof of who sends it. A block publishes it.

**Fix.** Before an own peer gives a rejection or a failure for a proposal, it checks that the transaction is in no block. A valid result pays nothing for that, and holds no plain amount.

**Open.** A peer that lacks the block still answers, for at most its read lease. And a copy still shows whether the call would pass now. The whole fix is a credential that no block has, such as the identity's reader signature.
In every proposal it would cost a signature for each identity, also at collectors. So a peer should ask for it only before a rejection. That was not built.

**Tests.** `RejectionRecordTest.proposalFromABlockIsNotExecutedAgain`. `proposalFromABlockIsNotExecutedAtALaggingPeer` is expected to fail.
