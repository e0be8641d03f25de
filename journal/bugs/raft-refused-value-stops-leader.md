# A refused value could stop a `raft` leader

Found by a tester (a model). It read that the replica joins a future that can have failed. It was not seen on
real processes.

**Cause.** Ratis refuses most values with a reply, but fails the future if it has no permit for the request,
as while the leader steps down. The exception stopped the node.

**Fix.** Every refusal is a reply, which ends only the term.

**Test.** `RatisServerTest.valueWithoutAPermitIsRefusedByAReply`.
