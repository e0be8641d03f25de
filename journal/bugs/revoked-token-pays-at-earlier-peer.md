# A revoked token paid through a peer of 0.4.0

**Found by** a tester, which is a model, on real processes.

**Symptom.** During an upgrade, a token that had been revoked 10 to 31 s earlier made a deposit. It was sent while its member's only peer, still of 0.4.0, was paused.

**Cause.** After 2 s without an answer, the gateway started a request on its last one, of any age, because peers check a transaction's token. Those of 0.4.0 ignore it.

**Fix.** Before the activation, a request that needs a peer waits for a recent answer, within its timeout.

A second tester found that the transaction then got its whole timeout again, and committed after 37 of 20 s. The wait now counts, as `waitForTheTokenCountsTowardsATransactionsTimeout` shows. For other requests it still comes on top.

**Cost.** Until then, the status routes take 2 s during an outage of the peers.

**Test.** `RevocationTest.transactionStartsOnNoOldAnswerWhilePeersDoNotCheckTokens`.
